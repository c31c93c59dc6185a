"""Integrates 4 / (1 + x^2) from 0 to 1, and goes on among the survivors if ranks are lost.

    shoal run --layout 3x2 --fault kill:node=1@1s -- python pi.py
"""

import time

import numpy as np
from mpi4py import MPI

BATCHES = 30
POINTS = 10_000
LOSSES = MPI.ERR_PROC_FAILED, MPI.ERR_REVOKED


def integrate(comm, batch):
    x = (batch * POINTS + np.arange(comm.rank, POINTS, comm.size) + 0.5) / (BATCHES * POINTS)
    area = np.array(np.sum(4 / (1 + x * x)) / (BATCHES * POINTS))
    time.sleep(0.1)  # A real model would have more to do.
    comm.Allreduce(MPI.IN_PLACE, area)
    return float(area)


def main():
    comm, areas = MPI.COMM_WORLD, []
    while len(areas) < BATCHES:
        try:
            areas.append(integrate(comm, len(areas)))
        except MPI.Exception as error:
            if error.error_class not in LOSSES:
                raise
            comm.Revoke()
            comm = comm.Shrink()
            # A rank can be one batch ahead, if it had its result just before the failure.
            del areas[comm.allreduce(len(areas), MPI.MIN) :]
    if comm.rank == 0:
        print(f"pi is {sum(areas):.9f}, say {comm.size} ranks")


main()
