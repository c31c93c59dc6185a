#!/bin/bash
# One machine of a full-size run on crowded cores: 512 ranks on 8 cores, which share a link of 715 Mbit/s. Prints the processor
# time of all ranks' threads in each phase of leg.c. Needs root, for a network namespace.
# usage: crowded.sh PREFIX [LAYOUT=8x64] [MIB_PER_RANK=0.375]
set -eu
[ -n "${IS_INSIDE:-}" ] || IS_INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
tc qdisc add dev lo root tbf rate 715mbit burst 256k limit 64m
here=$(dirname "$0") folder=$(mktemp -d)
trap 'rm -r "$folder"' EXIT
sed s/CLOCK_THREAD_CPUTIME_ID/CLOCK_PROCESS_CPUTIME_ID/ "$here/leg.c" | "$1/bin/mpicc" -O2 -I "$here" -o "$folder/leg" -x c - -lm
# These give the slabs of about 100 KiB that such a run has, and make nearly every rank carry some.
export SHOAL_MACHINE=hop=7500us,link=90mbit,socket=17mbit
taskset -c 0-7 "$1/bin/shoal" run --layout "${2:-8x64}" "$folder/leg" "$folder" 4 "${3:-0.375}"
awk -F '[]["]' '{ split($(NF - 1), used, ","); sum[$4] += used[1] + used[2] + used[3] + used[4] }
    END { for (phase in sum) printf "%s: %.1f core-s\n", phase, sum[phase] }' "$folder/ranks" | sort
