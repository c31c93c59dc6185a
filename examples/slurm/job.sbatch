#!/bin/sh
# Runs a program so that it may outlive the loss of ranks and nodes. See docs/slurm.md.
# usage: sbatch [OPTION...] job.sbatch PROGRAM [ARGUMENT...]
#
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=4
#SBATCH --no-kill

# Whatever the site's defaults, the step goes on when a node fails (--no-kill), when a task fails
# (--kill-on-bad-exit=0), and for as long as it likes after the first task has ended (--wait=0).
exec srun --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 "$@"
