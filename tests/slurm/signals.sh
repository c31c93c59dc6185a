#!/bin/sh
# For cluster.sh. Runs kept.c on two tasks, and has Slurm send the step SIGUSR2, which it counts, and then SIGUSR1, at which it goes on.
# usage: signals.sh LAUNCHER_AND_PROGRAM...
set -eu
IDLE=1 salloc --quiet --ntasks=2 "$@" > /run/printed &
until [ "$(grep -sc ready /run/printed)" = 2 ]; do sleep 0.1; done
step=$(squeue --noheader --steps --format=%i)
scancel --signal=USR2 "$step"
scancel --signal=USR1 "$step"
wait $!
cat /run/printed
