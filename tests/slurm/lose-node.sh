#!/bin/sh
# A task for cluster.sh. It runs a program, and then the last task's node is lost before that task has ended.
"$@" || exit
[ "$SLURM_PROCID" = $((SLURM_NTASKS - 1)) ] || exit 0
# A node that has no power reports nothing.
pid=$PPID
until [ "$(cat "/proc/$pid/comm")" = slurmstepd ]; do pid=$(ps -o ppid= -p "$pid" | tr -d ' '); done
kill -s KILL "$pid"
scontrol update NodeName="$SLURMD_NODENAME" State=DOWN Reason=lost
