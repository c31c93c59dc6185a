"""Integrates 4 / (1 + x^2) from 0 to 1, and goes on among the survivors if ranks are lost.

    shoal run --layout 3x2 --fault kill:node=1@1s -- python pi.py
"""

import time
from collections.abc import Callable
from typing import TypeVar

import numpy as np
from mpi4py import MPI

BATCHES = 30
POINTS = 10_000
LOSSES = MPI.ERR_PROC_FAILED, MPI.ERR_REVOKED
NO_QUORUM = 16272  # MPIX_ERR_NO_QUORUM, which mpi4py does not know
Result = TypeVar("Result")


def integrate(comm, batch):
    x = (batch * POINTS + np.arange(comm.rank, POINTS, comm.size) + 0.5) / (BATCHES * POINTS)
    area = np.array(np.sum(4 / (1 + x * x)) / (BATCHES * POINTS))
    time.sleep(0.1)  # A real model would have more to do.
    comm.Allreduce(MPI.IN_PLACE, area)
    return float(area)


def unless_lost(call, *arguments):
    """The call's result, or None if a rank or a link is lost."""
    try:
        return call(*arguments)
    except MPI.Exception as error:
        if error.error_class not in LOSSES:
            raise
        return None


def through_outages(call: Callable[..., Result], *arguments: object) -> Result:
    """Repeats a vote until the network is back."""
    while True:
        try:
            return call(*arguments)
        except MPI.Exception as error:
            if error.error_code != NO_QUORUM:
                raise


def main():
    comm = MPI.COMM_WORLD
    areas: list[float] = []
    while len(areas) < BATCHES:
        # An error may reach only some ranks, so they vote on each batch.
        area = unless_lost(integrate, comm, len(areas))
        if area is None:
            comm.Revoke()
        if unless_lost(through_outages, comm.Agree, area is not None):
            areas.append(area)
        else:
            # Where there is no way on, this raises an error that says why, and the job fails.
            comm = through_outages(comm.Shrink)
    if comm.rank == 0:
        print(f"pi is {sum(areas):.9f}, say {comm.size} ranks")


main()
