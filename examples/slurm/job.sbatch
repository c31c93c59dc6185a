#!/bin/sh
# Runs a program so that it may outlive the loss of ranks and nodes. See docs/slurm.md.
# usage: sbatch [OPTION...] job.sbatch PROGRAM [ARGUMENT...]
#
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=4
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

# If the node that runs this script is lost, the job is queued again with the same id, and resumes from disk.
export SHOAL_CHECKPOINT_DIR="${SHOAL_CHECKPOINT_DIR:-$PWD/shoal-$SLURM_JOB_ID}"
if [ "${SLURM_RESTART_COUNT:-0}" != 0 ]; then
    [ "$SHOAL_RESUME" = on ] || export SHOAL_RESUME=own
    # If new spares may join the job, its old ticket would keep it from starting.
    [ -z "$SHOAL_JOIN_DIR" ] || [ "$SHOAL_JOIN" = on ] || rm -f "$SHOAL_JOIN_DIR/ticket"
fi

# With --no-kill, Slurm 22.05 only drops that node from the job. So a few others watch for that, and ask.
# shellcheck disable=SC2016 # Each watcher expands it.
watcher='trap "is_ending=1" TERM
until [ "$is_ending" ]; do
    sleep 10 & wait
    sinfo --noheader --nodes="$1" --states=down --format=%N | grep -q . && exec scontrol requeue "$SLURM_JOB_ID"
done'
watchers=$((SLURM_JOB_NUM_NODES < 3 ? SLURM_JOB_NUM_NODES : 3))
srun --mpi=none --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --nodes=$watchers --ntasks=$watchers --ntasks-per-node=1 \
    sh -c "$watcher" watcher "$SLURMD_NODENAME" > /dev/null 2>&1 &

# Each task that ends with status 0 leaves a file here, and Shoal lists the tasks that the job has done without.
mkdir -p "$SHOAL_CHECKPOINT_DIR" && ENDINGS=$(mktemp -d "$SHOAL_CHECKPOINT_DIR/endings-XXXXXX") || exit
export ENDINGS SHOAL_EXCUSED="$ENDINGS/excused"
trap 'rm -r "$ENDINGS"; rmdir "$SHOAL_CHECKPOINT_DIR" 2> /dev/null' EXIT

has_succeeded() {
    [ -e "$SHOAL_EXCUSED" ] &&
        [ "$({ cat "$SHOAL_EXCUSED"; ls "$ENDINGS"; } | sort -u | grep -c '^[0-9]')" = "$(cat "$ENDINGS/tasks")" ]
}

# After a crash it waits a second, since Slurm might otherwise kill the node's witness before that has spoken.
# shellcheck disable=SC2016 # Each task expands it.
task='trap : HUP INT QUIT TERM USR1 USR2 XCPU ALRM
[ -s "$ENDINGS/tasks" ] || echo "$SLURM_NTASKS" > "$ENDINGS/tasks"
"$@"
status=$?
[ $status != 0 ] || : > "$ENDINGS/$SLURM_PROCID"
[ $status -le 128 ] || sleep 1
exit $status'

# Whatever the site's defaults, the step goes on when a node fails (--no-kill), when a task fails
# (--kill-on-bad-exit=0), and for as long as it likes after the first task has ended (--wait=0).
{ srun --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 sh -c "$task" task "$@" <&3 & } 3<&0
step=$!
trap 'kill -USR1 $step' USR1
trap 'kill -USR2 $step' USR2

# srun would wait for ever for a frozen task. Once the rest have succeeded, it gets 30 s to pass on their output.
patience=30
while [ $patience -gt 0 ] && kill -0 $step 2> /dev/null; do
    sleep 1
    ! has_succeeded || patience=$((patience - 1))
done
has_succeeded || wait $step
