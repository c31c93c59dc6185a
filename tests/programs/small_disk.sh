#!/bin/sh
# Runs a command with room for 1 MiB in its folder. It needs a mount namespace of its own.
set -eu
mount -t tmpfs -o size=1m tmpfs "$FOLDER"
exec "$@"
