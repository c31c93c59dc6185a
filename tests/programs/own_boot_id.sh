#!/bin/sh
# Runs a command as if under another kernel. It needs a mount namespace of its own.
set -eu
cat /proc/sys/kernel/random/uuid > "$FOLDER/boot_id.$$"
mount --bind "$FOLDER/boot_id.$$" /proc/sys/kernel/random/boot_id
exec "$@"
