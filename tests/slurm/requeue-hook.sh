#!/bin/sh
# For cluster.sh. Queues a job with a hook again. Counts the starts that its ranks and its hook were told of, and the different ones.
# usage: requeue-hook.sh BATCH_SCRIPT
set -eu
script=$PWD/$1
PATH=$PWD/build/prefix/bin:$PATH
mkdir /run/requeue
cd /run/requeue
# shellcheck disable=SC2016 # The job expands it.
note='echo "$SHOAL_JOB_START" >> starts'
job=$(sbatch --parsable --output=log --nodes=1 --ntasks-per-node=1 "$script" --restarts 1 --before-restart "$note; touch hooked" \
    sh -c "$note; [ -e hooked ] || exec sleep 600")
until [ -s starts ]; do sleep 0.1; done
scontrol requeue "$job"
# Slurm would hold it for two minutes.
until [ "$(squeue --noheader --jobs="$job" --format=%T)" = PENDING ] && scontrol update JobId="$job" StartTime=now; do sleep 0.1; done
while [ -n "$(squeue --noheader)" ]; do sleep 0.1; done
cat log
echo "starts $(grep -c '^[0-9]' starts),$(sort -u starts | wc -l)"
