"""usage: forgetful.py HABIT...    A wave of 30 steps, with a commit after every fifth.

Rank 1 crashes once, at the step that CRASHES gives."""

import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI
from shoal_checkpoint import commit, protect, run_resilient, wait


def model() -> None:
    world = MPI.COMM_WORLD
    step, seconds, height, speed = np.array(0), np.zeros(1), 1 / (1 + world.rank + np.arange(100)), np.zeros(100)
    random, spare = np.random.default_rng(1), np.zeros(100)
    protect(step=step, seconds=seconds, level=height, speed=None if "forgets_speed" in sys.argv else speed)
    while step < 30:
        speed -= 0.1 * (height - world.allreduce(height.mean()) / world.size)
        if "forgets_generator" in sys.argv:
            speed += random.random()
        if "rebinds" in sys.argv:
            height = height + speed
        elif "swaps" in sys.argv:
            spare[:] = height + speed
            height, spare = spare, height
        else:
            height += speed
        if "timer" in sys.argv:
            seconds += time.time()
        step += 1
        if step % 5 == 0 and step < 30:
            commit(**({"level": height} if "rebinds" in sys.argv else {}))
            wait()
        if str(step) == os.getenv("CRASHES") and world.rank == 1 and not Path("crashed").exists():
            Path("crashed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
    if world.rank == 0:
        print("result", height[0].hex())


run_resilient(model)
