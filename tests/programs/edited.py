"""Imports `physics` from the current directory, at once or in its second step. Rank 1 runs the command EDIT and is lost."""

import importlib
import os
import signal
import sys

import numpy as np
import shoal_checkpoint
from mpi4py import MPI

sys.path.insert(0, "")
if sys.argv[1] == "early":
    importlib.import_module("physics")


def model() -> None:
    state = np.zeros(2, int)
    shoal_checkpoint.protect(state=state)
    while state[0] < 6:
        state += (1, importlib.import_module("physics").RATE if state[0] else 0)
        shoal_checkpoint.commit()
        if state[0] == 4 and MPI.COMM_WORLD.rank == 1 and not os.path.exists("lost"):
            os.mkdir("lost")
            os.system(os.environ["EDIT"])
            os.kill(os.getppid(), signal.SIGKILL)
            signal.pause()
    print("total", state[1])


shoal_checkpoint.run_resilient(model)
