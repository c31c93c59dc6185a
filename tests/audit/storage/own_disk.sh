#!/bin/sh
# own_disk.sh DIRECTORY COMMAND...: runs the command with a disk of 48 MiB on DIRECTORY/disk, and copies what is left there to DIRECTORY/files.
# It needs a mount namespace of its own.
set -eu
directory=$1
shift
mkdir -p "$directory/disk"
mount -t tmpfs -o size=48m tmpfs "$directory/disk"
trap 'rm -f "$directory/disk/-1"; cp -rT "$directory/disk" "$directory/files"' EXIT
setpriv --pdeathsig KILL "$@"
