#!/bin/sh
# Runs a program so that it may outlive the loss of ranks and nodes. See docs/slurm.md.
# usage: sbatch [OPTION...] job.sbatch [--restarts COUNT] [--before-restart COMMAND] PROGRAM [ARGUMENT...]
#
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=4
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

while :; do
    case $1 in
    --restarts) export SHOAL_RESTARTS="${2?needs a count}" && shift ;;
    --restarts=*) export SHOAL_RESTARTS="${1#*=}" ;;
    --before-restart) export SHOAL_BEFORE_RESTART="${2?needs a command}" && shift ;;
    --before-restart=*) export SHOAL_BEFORE_RESTART="${1#*=}" ;;
    *) break ;;
    esac
    shift
done

# Shoal's launcher is beside the library that the program is linked with, or else on the PATH.
for word; do
    file=$(command -v -- "$word") || continue
    [ -x "$file" ] || continue
    prefix=$(ldd "$file" 2> /dev/null | sed -n 's|.*=> \(.*\)/lib/.*libmpi_abi\.so.*|\1|p')
    [ -n "$prefix" ] && [ -x "$prefix/bin/shoal" ] && break
done
shoal=$(PATH=${prefix:+$prefix/bin:}$PATH command -v shoal) || { echo "job.sbatch: put Shoal's bin folder on the PATH" >&2; exit 127; }
if env -u SLURM_JOB_ID "$shoal" srun true 2>&1 | grep -q 'unrecognized subcommand'; then
    echo "job.sbatch: $shoal is older than this script; link the program with this release, or use that one's script" >&2
    exit 127
fi

# The old ticket would keep this job from starting. And the jobs that had joined may have taken all ranks, and be running the model.
end_earlier_run() {
    rm -f "$SHOAL_JOIN_DIR/ticket"
    for joined in "$SHOAL_JOIN_DIR"/job-*; do
        [ -e "$joined" ] || continue
        id=${joined##*/job-}
        while ! ids=$(squeue --noheader --user="$(id -u)" --states=running,suspended,stopped,completing --format=%A) || echo "$ids" | grep -qx "$id"; do
            scancel --quiet "$id"
            sleep 2
        done
        rm -f "$joined"
    done
}

# If the node that runs this script is lost, the job is queued again with the same id, and resumes from disk.
export SHOAL_CHECKPOINT_DIR="${SHOAL_CHECKPOINT_DIR:-$PWD/shoal-$SLURM_JOB_ID}"
# A hook tells this job's restart files from older ones by the job's first start, which Slurm forgets at a requeue.
if [ -n "$SHOAL_BEFORE_RESTART" ] && [ "$SHOAL_JOIN" != on ]; then
    record=shoal-$SLURM_JOB_ID.start
    [ "${SLURM_RESTART_COUNT:-0}" != 0 ] && [ -s "$record" ] || { date +%s.%3N > "$record" && sync "$record"; } || exit
    SHOAL_JOB_START=$(cat "$record") || exit
    export SHOAL_JOB_START
fi
if [ "${SLURM_RESTART_COUNT:-0}" != 0 ]; then
    [ "$SHOAL_RESUME" = on ] || [ "$SHOAL_RESUME" = finished ] || export SHOAL_RESUME=own
    [ -z "$SHOAL_JOIN_DIR" ] || [ "$SHOAL_JOIN" = on ] || end_earlier_run
    # To a model with restart files of its own, this is a restart like any other.
    [ -z "$SHOAL_BEFORE_RESTART" ] || [ "$SHOAL_JOIN" = on ] || sh -c "$SHOAL_BEFORE_RESTART" < /dev/null || exit
fi
mkdir -p "$SHOAL_CHECKPOINT_DIR" || exit
trap 'rmdir "$SHOAL_CHECKPOINT_DIR" 2> /dev/null' EXIT

# With --no-kill, Slurm 22.05 only drops that node from the job. So a few others watch for that, and ask.
# shellcheck disable=SC2016 # Each watcher expands it.
watcher='trap "" HUP INT QUIT USR1 USR2 ALRM XCPU $(seq 34 64)
trap "has_term=1" TERM
until [ "$is_ending" ]; do
    sleep 10 & wait
    [ "$has_term" ] && running=$(squeue --noheader --jobs="$2" --states=running) && [ -z "$running" ] && is_ending=1
    sinfo --noheader --nodes="$1" --states=down --format=%N | grep -q . && exec scontrol requeue "$2"
done'
# One member of an array has the array's own id, which Slurm takes for all of them.
job=${SLURM_ARRAY_JOB_ID:+${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID}
job=${job:-$SLURM_JOB_ID}
watchers=$((SLURM_JOB_NUM_NODES < 3 ? SLURM_JOB_NUM_NODES : 3))
watch() {
    [ "$watch" ] && kill -0 "$watch" 2> /dev/null && return
    srun --export=ALL --mpi=none --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --nodes=$watchers --ntasks=$watchers --ntasks-per-node=1 \
        sh -c "$watcher" watcher "$SLURMD_NODENAME" "$job" > /dev/null 2>&1 &
    watch=$!
}
watch=
watch

# It runs srun so that the step outlives failures, and gives status 0 only if every task has ended well or was recovered from.
{ "$shoal" srun "$@" <&3 & } 3<&0
step=$!
trap 'kill -USR1 $step; is_interrupted=1' USR1
trap 'kill -USR2 $step; is_interrupted=1' USR2
trap 'kill -TERM $step; is_interrupted=1' TERM
is_interrupted=1
while [ "$is_interrupted" ]; do
    is_interrupted=
    wait $step
    status=$?
    [ $status -gt 128 ] || break
    # The signal may have reached the watchers' srun too.
    [ -z "$is_interrupted" ] || watch
done
exit "$status"
