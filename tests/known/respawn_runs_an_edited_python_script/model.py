"""Adds RATE to each rank's level in 30 steps. At step 15 the user edits this file for the next run, and then rank 1 crashes."""

import os
import subprocess

import numpy as np
import shoal_checkpoint
from mpi4py import MPI

RATE = 1


def model():
    world, step, level, total = MPI.COMM_WORLD, np.array(0), np.zeros(1), np.zeros(1)
    shoal_checkpoint.protect(step=step, level=level)
    while step < 30:
        level += RATE
        step += 1
        world.Allreduce(level, total)
        if step % 10 == 0:
            shoal_checkpoint.commit()
        if step == 15 and world.rank == 1 and not os.path.exists("has-crashed"):
            subprocess.run(["sed", "-i", "s/^RATE = 1/RATE = 2/", __file__], check=True)
            os.mkdir("has-crashed")
            os.kill(os.getpid(), 9)
    if world.rank == 0:
        print("total", int(total[0]), flush=True)


shoal_checkpoint.run_resilient(model)
