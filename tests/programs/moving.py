"""usage: moving.py WAY    A scheme with two time levels. With CRASH set, rank 1 crashes once, two steps after an odd commit."""

import os
import signal
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from mpi4py import MPI
from shoal_checkpoint import commit, protect, run_resilient, wait

WAY = sys.argv[1]


def model() -> None:
    world, step, now, later = MPI.COMM_WORLD, np.array(0), np.ones(4), np.zeros(4)
    state = SimpleNamespace(salt=np.ones(3), spare=np.ones(3))
    protect(step=step, now=now, salt=state.salt)
    while step < 20:
        later[:] = now + world.allreduce(now[0])
        if WAY == "rebound":
            now = later.copy()
        elif WAY in ("named", "swapped"):
            now, later = later, now
        else:
            now[:] = later
            now = now.reshape(-1)
        if WAY == "attributes":
            state.salt, state.spare = state.spare, state.salt
        step += 1
        if step % 5 == 0:
            if WAY in ("named", "rebound"):
                commit(now=now)
            elif WAY == "unprotected":
                commit(later=later)
            else:
                commit()
            wait()
        if "CRASH" in os.environ and step == 7 and world.rank == 1 and not Path("crashed").exists():
            Path("crashed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
    if world.rank == 0:
        print("sum", now[0], flush=True)


run_resilient(model)
