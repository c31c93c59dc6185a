"""Rank 1 crashes once, under the error handler that the argument names in mpi4py's words."""

import os
import signal
import sys

import shoal_checkpoint
from mpi4py import MPI


def model() -> None:
    MPI.COMM_WORLD.Set_errhandler(getattr(MPI, sys.argv[1]))
    MPI.COMM_WORLD.Barrier()
    if MPI.COMM_WORLD.rank == 1 and not os.path.exists("crashed"):
        os.mkdir("crashed")
        os.kill(os.getpid(), signal.SIGKILL)
    MPI.COMM_WORLD.Barrier()


shoal_checkpoint.run_resilient(model)
