#!/bin/sh
# usage: with_bash.sh FOLDER COMMAND...
# Runs the command as if bash were /bin/sh, as on Red Hat's systems. The user's .bashrc leaves the file FOLDER/mark.
folder=$1
shift
echo "root:x:0:0::$folder:/bin/sh" > "$folder/passwd"
echo ": > '$folder/mark'" > "$folder/.bashrc"
# shellcheck disable=SC2016 # The inner shell expands them.
exec unshare --map-root-user --mount sh -c \
    'mount --bind "$0/passwd" /etc/passwd && mount --bind /bin/bash /bin/sh && exec "$@"' "$folder" "$@"
