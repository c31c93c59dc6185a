#!/bin/sh
# For cluster.sh. Submits a job, and takes its batch host down once the job has printed `ready`. Prints its output and its last state.
# usage: lose-batch-host.sh ARGUMENT_OF_SBATCH...
set -eu
output=/run/slurm/stdout
job=$(sbatch --parsable --output=$output "$@")

field() {
    squeue --noheader --states=all --jobs="$job" --format="$1"
}

until grep -qs ready $output; do sleep 0.1; done
scontrol update NodeName="$(field %B)" State=DOWN Reason=lost
while [ "$(field %T)" != PENDING ] && [ -n "$(squeue --noheader)" ]; do sleep 0.1; done
# Slurm would hold it for two minutes.
until scontrol update JobId="$job" StartTime=now 2> /dev/null; do sleep 1; done
while [ -n "$(squeue --noheader)" ]; do sleep 0.1; done
cat $output
echo "state $(field %T)"
