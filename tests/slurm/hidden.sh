#!/bin/sh
# For cluster.sh, as root. Runs a pipeline that crashes by plain srun, as another user from whom /proc hides Slurm's daemons.
# usage: hidden.sh PROGRAM
set -eu
mkdir -m 777 /run/job
cp -r "$1" build/prefix/bin build/prefix/lib /run/job
chmod -R a+rX /run/job /run/slurm
cd /run/job
mount -o remount,hidepid=2 /proc
status=0
LD_LIBRARY_PATH=/run/job/lib TMPDIR=/run/job \
    setpriv --reuid=65534 --regid=65534 --clear-groups srun --mpi=pmi2 --ntasks=2 sh -c "./$(basename "$1") | cat" || status=$?
echo "status $status"
