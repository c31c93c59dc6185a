# shellcheck shell=bash disable=SC2154 # The case sets `work`.
# . crowd.sh COUNT: keeps the case to one core, beside so many busy processes, until its folder `$work` is gone. The control is left alone.
if [ "$CONTROL" != 1 ]; then
    taskset --cpu-list --pid "$(sed -n 's/^Cpus_allowed_list:\s*\([0-9]*\).*/\1/p' /proc/self/status)" $$ > /dev/null || exit 2
    for _ in $(seq "$1"); do while [ -d "$work" ] && ((SECONDS < 140)); do :; done & done
fi
