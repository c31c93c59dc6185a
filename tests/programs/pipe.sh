#!/bin/sh
# Hides a rank's status, as a pipe to `tee` does.
"$@" | cat
