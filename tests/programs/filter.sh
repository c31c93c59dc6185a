#!/bin/bash
# Passes a rank's output through a filter that writes nothing until a moment after the rank has ended.
exec "$@" > >(all=$(cat); sleep 0.2; echo "$all")
