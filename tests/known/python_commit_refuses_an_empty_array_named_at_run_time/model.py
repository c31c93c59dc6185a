"""Only rank 0 has the series, so the others protect arrays with a count of 0."""

import os

import numpy
from mpi4py import MPI
from shoal_checkpoint import commit, protect, run_resilient  # type: ignore[import-not-found]

NAMES = ["levels", "currents"]


def model() -> None:
    series = {name: numpy.zeros(5) for name in NAMES if MPI.COMM_WORLD.rank == 0}
    for name in NAMES:
        protect(**{name: series.get(name, None if os.getenv("CONTROL") == "1" else numpy.empty(0))})
    commit()


run_resilient(model)
