#!/bin/sh
# For cluster.sh. Of an array's two members the first finishes, and the second, which has the array's own id, loses its batch host.
# Prints how often each was queued again.
# usage: array.sh BATCH_SCRIPT
set -eu
script=$PWD/$1
PATH=$PWD/build/prefix/bin:$PATH
mkdir /run/array
cd /run/array
# shellcheck disable=SC2016 # The job expands it.
job=$(sbatch --parsable --output=log --array=1-2 --nodes=2 --ntasks-per-node=1 "$script" \
    sh -c '[ "$SLURM_ARRAY_TASK_ID" = 1 ] || { touch running; exec sleep 600; }')

field() {
    scontrol show job "${job}_$1" | sed -n "s/.* $2=\([^ ]*\).*/\1/p"
}

until [ -e running ] && [ "$(field 1 JobState)" = COMPLETED ]; do sleep 0.1; done
scontrol update NodeName="$(field 2 BatchHost)" State=DOWN Reason=lost
until [ "$(field 2 Restarts)" != 0 ]; do sleep 0.1; done
echo "restarts $(field 1 Restarts),$(field 2 Restarts)"
scancel "$job"
