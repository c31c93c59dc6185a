#!/bin/sh
# For cluster.sh. Queues a job of requeued_series.c again, once enough nodes have joined it to go on without it. Prints the series' length.
# usage: requeue.sh BATCH_SCRIPT PROGRAM
set -eu
script=$PWD/$1
shoal=$PWD/build/prefix/bin/shoal
mkdir /run/requeue
cd /run/requeue
export SHOAL_JOIN_DIR="$PWD/join" SHOAL_CHECKPOINT_DIR="$PWD/saved" SHOAL_CHECKPOINT_INTERVAL=1s
job=$(sbatch --parsable --output=log-main --nodelist=n0,n1 --nodes=2 --ntasks-per-node=1 "$script" "$2")
until [ -s series ]; do sleep 0.1; done
# The nodes join by a script of the user's own.
printf '#!/bin/sh\nexec %s srun "$@"\n' "$shoal" > join.sbatch
for node in n2 n3; do
    SHOAL_JOIN=on sbatch --quiet --output=log-spares --nodelist=$node --nodes=1 --ntasks-per-node=1 join.sbatch "$2"
done
until [ -e join/node-2 ] && [ -e join/node-3 ]; do sleep 0.1; done
kill -9 "$(cat pid-1)"
until grep -q "going on" log-*; do sleep 0.1; done
sleep 1
scontrol requeue "$job"
# Slurm would hold it for two minutes.
until [ "$(squeue --noheader --jobs="$job" --format=%T)" = PENDING ] && scontrol update JobId="$job" StartTime=now; do sleep 0.1; done
while [ -n "$(squeue --noheader)" ]; do sleep 0.1; done
cat log-*
seq 350 | cmp - series
echo "lines $(wc -l < series)"
