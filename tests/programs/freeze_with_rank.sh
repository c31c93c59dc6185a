#!/bin/sh
# usage: freeze_with_rank.sh RANK SECONDS COMMAND...
# Runs the command as a rank. When that of RANK stops, so does its machine's launcher, and they all wake after SECONDS.
launchers() {
    [ "$(cat "/proc/$1/comm")" = shoal ] && echo "$1" && launchers "$(cut -d ' ' -f 4 "/proc/$1/stat")"
}

if [ "$PMI_RANK" = "$1" ]; then
    (
        while grep -qs '^State:.[RSD]' /proc/$$/status; do sleep 0.1; done
        launchers $PPID | xargs kill -STOP && echo frozen >&2
        sleep "$2"
        launchers $PPID | xargs kill -CONT $$
    ) &
fi
shift 2
exec "$@"
