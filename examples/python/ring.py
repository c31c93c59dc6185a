"""Heat spreads round a ring, and ends on the same bits if ranks are lost on the way.

    PYTHONPATH=PREFIX/lib/python shoal run --layout 3x2 --spares 2 --fault kill:node=1@1s -- python ring.py
"""

import time

import numpy as np
import shoal_checkpoint
from mpi4py import MPI

STEPS = 300
CELLS = 1000


def model() -> None:
    world = MPI.COMM_WORLD
    step, heat = np.array(0), np.sin(world.rank * CELLS + np.arange(CELLS))
    shoal_checkpoint.protect(step=step, heat=heat)
    while step < STEPS:
        halo = world.sendrecv(heat[-1], (world.rank + 1) % world.size, source=(world.rank - 1) % world.size)
        heat = heat + 0.01 * (np.append(halo, heat[:-1]) - heat)
        step += 1
        time.sleep(0.01)  # A real model would have more to do.
        if step % 20 == 0:
            shoal_checkpoint.commit(step=step, heat=heat)
    energy = world.allreduce(float(np.sum(heat * heat)))
    if world.rank == 0:
        print("energy", energy.hex(), flush=True)


shoal_checkpoint.run_resilient(model)
