#!/bin/sh
# Stays between the launcher and a rank.
"$@"
exit $?
