#!/bin/sh
# Is the script in WRAPPER, since a test's arguments can hold no spaces.
eval "$WRAPPER"
