#!/bin/sh
# Runs six ranks on three nodes, in a network of their own, which they may cut.
# usage, from the repository's root: launch_apart.sh LAUNCHER PROGRAM [ARGUMENT...]
set -u
export PATH="$PWD/build/prefix/bin:$PATH:/usr/sbin:/sbin"

case $1 in
    mpiexec) shift && OWN_NETWORK=1 exec tests/slurm/cluster.sh salloc --quiet --no-kill --nodes=3 mpiexec -ppn 2 "$@" ;;
    sbatch) shift && OWN_NETWORK=1 exec tests/slurm/cluster.sh sbatch --ntasks-per-node=2 examples/slurm/job.sbatch "$@" ;;
esac

if [ $$ != 1 ]; then
    user="--user --map-current-user --keep-caps"
    [ "$(id -u)" != 0 ] || user=
    # shellcheck disable=SC2086 # There are several options, or none.
    exec unshare $user --net --pid --mount-proc --fork --kill-child "$0" "$@"
fi
ip link set lo up && mount -t tmpfs none /run || exit 125
export OWN_NETWORK=1 TMPDIR=/run

# Its status is 0 only if that of every machine is.
on_machines() {
    (umask 077 && head -c 32 /dev/urandom > /run/secret)
    pids=
    for machine in 0 1 2; do
        SHOAL_ADDRESS=127.0.1.$((machine + 1)) shoal run --layout 1x2 --machines 3 --machine $machine --job "job-$(date +%s%N -r /run/secret)" \
            --rendezvous 127.0.1.1:7000 --secret-file /run/secret -- "$@" &
        pids="$pids $!"
    done
    status=0 machine=0
    for pid in $pids; do
        if wait "$pid"; then echo "machine $machine has status 0"; else status=$?; fi
        machine=$((machine + 1))
    done
    return "$status"
}

launcher=$1
shift
case $launcher in
    run) shoal run --layout 3x2 -- "$@" ;;
    respawn) shoal run --layout 3x2 --respawn -- "$@" ;;
    machines) on_machines "$@" ;;
    hydra) build/mpich/bin/mpiexec.hydra -disable-auto-cleanup -n 6 "$@" ;;
    # In this mode it deadlocks now and then, whatever the program.
    mpirun) timeout --foreground -k 2 60 build/openmpi/bin/mpirun --allow-run-as-root --oversubscribe --bind-to none --runtime-options recoverable -n 6 "$@" ;;
    *) exit 125 ;;
esac
