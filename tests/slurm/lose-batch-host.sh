#!/bin/sh
# For cluster.sh. Submits a job, and takes its batch host down once the job has printed `ready`. Prints its output and its last state.
# It loses power, or else only an administrator's order takes it down.
# usage: lose-batch-host.sh power|order ARGUMENT_OF_SBATCH...
set -eu
manner=$1
shift
output=/run/slurm/stdout
job=$(sbatch --parsable --output=$output "$@")

field() {
    squeue --noheader --states=all --jobs="$job" --format="$1"
}

# Children come first. The kernel would wake stopped orphans with SIGHUP, and srun would then end its tasks on other hosts.
family() {
    for child in $(ps -o pid= --ppid "$1"); do family "$child"; done
    echo "$1"
}

until grep -qs ready $output; do sleep 0.1; done
# The ranks ignore this, and so must whatever watches the host.
scancel --signal=USR1 "$job"
host=$(field %B)
if [ "$manner" = power ]; then
    # The host's daemons have its log open, and all else descends from them. All stop first, so that none can tell anybody.
    pids=$(find /proc/[0-9]*/fd -lname "/run/slurm/$host.log" 2> /dev/null | cut -d / -f 3 | sort -u | while read -r pid; do family "$pid"; done)
    # shellcheck disable=SC2086 # One word for each process. A short-lived one may be gone.
    for signal in STOP KILL; do kill -s $signal $pids || true; done
fi
scontrol update NodeName="$host" State=DOWN Reason=lost
while [ "$(field %T)" != PENDING ] && [ -n "$(squeue --noheader)" ]; do sleep 0.1; done
# Slurm would hold it for two minutes.
until scontrol update JobId="$job" StartTime=now 2> /dev/null; do sleep 1; done
while [ -n "$(squeue --noheader)" ]; do sleep 0.1; done
cat $output
echo "state $(field %T)"
