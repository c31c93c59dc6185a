#!/bin/sh
# Runs one srun or sbatch command on a Slurm of its own, and passes on the job's output and status.
# usage: cluster.sh srun|sbatch ARGUMENT...
#
# The daemons have their own network, process ids, /run and /dev/shm. So they need no root, cannot meet
# a real Slurm, and are gone when this script ends, however it ends.
# TRACKER may name another tracker of processes than linuxproc. Slurm's default, cgroup, takes root and the freezer of cgroups v1.
# shellcheck disable=SC2317,SC2329 # The conditions are called through `eventually`.
set -eu
PATH=$PATH:/usr/sbin:/sbin
NODES="n0 n1 n2 n3"

fail() {
    echo "cluster.sh: $*" >&2
    tail -n 20 /run/slurm/*.log >&2
    exit 125
}

# Gives a condition a minute to come true.
eventually() {
    for _ in $(seq 600); do
        "$@" && return
        sleep 0.1
    done
    return 1
}

all_idle() {
    [ "$(sinfo --noheader --format='%D %t')" = "4 idle" ]
}

strays() {
    ps -e -o pid=,stat=,comm= | awk '$1 != 1 && $2 !~ /^Z/ && $3 !~ /^(slurm(ctld|d|scriptd)|cluster.sh|ps|awk)$/'
    find /dev/shm "$TMPDIR" -mindepth 1
}

no_strays() {
    [ -z "$(strays)" ]
}

isolate() {
    for tool in slurmctld slurmd srun ip ps mount; do
        command -v $tool > /dev/null && continue
        echo "cluster.sh: no $tool. Slurm is UNTESTED until tests/install.sh has been run" >&2
        exit 125
    done
    user="--user --map-current-user --keep-caps"
    [ "$(id -u)" != 0 ] || user=
    if [ "${TRACKER-}" = cgroup ]; then
        GROUP=$(mktemp -d /sys/fs/cgroup/freezer/shoal-XXXXXX)
        trap 'eventually find "$GROUP" -depth -type d -exec rmdir {} + 2> /dev/null' EXIT
        GROUP=$GROUP unshare --net --uts --pid --mount-proc --fork --kill-child "$0" "$@"
        exit
    fi
    # shellcheck disable=SC2086 # There are several options, or none.
    exec unshare $user --net --uts --pid --mount-proc --fork --kill-child "$0" "$@"
}

furnish() {
    mount -t tmpfs none /run
    mount -t tmpfs none /dev/shm
    hostname controller
    ip link set lo up
    # Slurm resolves no address on a machine that has only 127.0.0.1.
    ip address add 10.0.0.1/32 dev lo
    # The tests may themselves be running in a real Slurm's job.
    # shellcheck disable=SC2046 # One word for each variable.
    unset $(env | grep -oE '^(SLURMD?|SBATCH|SRUN|SINFO)_\w+')
    export SLURM_CONF=/run/slurm/slurm.conf TMPDIR=/run/tmp SHOAL_CHECKPOINT_DIR=/run/checkpoints
    mkdir -p /run/slurm/state $TMPDIR
    { cat "$(dirname "$0")/slurm.conf"; echo "SlurmUser=$(id -un)"; echo "SlurmdUser=$(id -un)"; } > $SLURM_CONF
    sed -i "s/linuxproc/${TRACKER-linuxproc}/" $SLURM_CONF
    if [ "${TRACKER-}" = cgroup ]; then
        mkdir -p /run/groups/freezer
        mount --bind "$GROUP" /run/groups/freezer
        printf 'CgroupPlugin=cgroup/v1\nCgroupMountpoint=/run/groups\n' > /run/slurm/cgroup.conf
    fi
}

start() {
    slurmctld
    for node in $NODES; do
        slurmd -N "$node"
    done
    eventually all_idle || fail "the nodes did not come up"
}

has_ended() {
    queued=$(squeue --noheader) && [ -z "$queued" ]
}

# `sbatch --wait` would look only after 2, 10 and 42 seconds.
submit() {
    shift
    sbatch --output=/run/slurm/stdout --error=/run/slurm/stderr "$@" >&2
    eventually has_ended || fail "the job hangs: $(cat /run/slurm/stdout /run/slurm/stderr; strays)"
    status=$(scontrol show job | awk -F '[=:]' '/ ExitCode=/ { print $NF ? 128 + $NF : $(NF - 1) }')
    # A job that Slurm itself has ended can have the code 0, too.
    scontrol show job | grep -qE 'JobState=(COMPLETED|FAILED) ' || fail "the job did not end by itself"
    cat /run/slurm/stdout
    cat /run/slurm/stderr >&2
}

[ $$ = 1 ] || isolate "$@"
trap "exit 130" INT TERM # Process 1 would ignore them.
furnish
start
status=0
case $1 in
    sbatch) submit "$@" ;;
    *) "$@" || status=$? ;;
esac
eventually no_strays || fail "the job left behind: $(strays)"
exit "$status"
