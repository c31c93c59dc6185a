#!/bin/sh
# Runs a command with two mounts of one folder, each with its own cache and locks. It needs mount and process namespaces of its own.
set -eu
FOLDER=$(mktemp -d)
export FOLDER
mount -t tmpfs tmpfs "$FOLDER"
mkdir "$FOLDER/server" "$FOLDER/a" "$FOLDER/b"
: > "$FOLDER/server/log"
for client in a b; do bindfs -o attr_timeout=30 "$FOLDER/server" "$FOLDER/$client"; done
# These two also write whole pages back.
printf .. > "$FOLDER/server/page"
for client in c d; do mkdir "$FOLDER/$client" && build/caching-mount "$FOLDER/$client" 3<> "$FOLDER/server/page"; done
exec "$@"
