#!/bin/sh
# For cluster.sh. Submits a job that is open to new spares, and then a job of one node that joins it. Prints their output and their last states.
# usage: join.sh ARGUMENT_OF_SBATCH...
set -eu
export SHOAL_JOIN_DIR=/run/join
sbatch --quiet --output=/run/slurm/stdout-%j "$@"
until [ -s $SHOAL_JOIN_DIR/ticket ] || [ -z "$(squeue --noheader)" ]; do sleep 0.1; done
SHOAL_JOIN=on sbatch --quiet --nodes=1 --output=/run/slurm/stdout-%j "$@"
while [ -n "$(squeue --noheader)" ]; do sleep 0.1; done
cat /run/slurm/stdout-*
echo "states $(squeue --noheader --states=all --sort=i --format=%T | paste -sd ,)"
