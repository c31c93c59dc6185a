"""Rank 0 reads a header from standard input before the loop, and with `steps` an inflow in each step. Rank 1 crashes once."""

import os
import signal
import sys
from array import array

from mpi4py import MPI
from shoal_checkpoint import commit, protect, run_resilient

world = MPI.COMM_WORLD


def model() -> None:
    step, level = array("l", [0]), array("l", [0])
    protect(step=step, level=level)
    while step[0] < 12:
        level[0] += world.bcast(int(sys.stdin.readline()) if world.rank == 0 and "steps" in sys.argv else header)
        step[0] += 1
        if step[0] % 4 == 0:
            commit()
        if step[0] == 10 and world.rank == 1 and not os.path.exists("harmed"):
            os.mkdir("harmed")
            os.kill(os.getppid() if "keeper" in sys.argv else os.getpid(), signal.SIGKILL)
            signal.pause()
    if world.rank == 0:
        print("level", level[0])


world.Set_errhandler(MPI.ERRORS_ARE_FATAL)
header = world.bcast(int(sys.stdin.readline()) if world.rank == 0 else None)
run_resilient(model)
