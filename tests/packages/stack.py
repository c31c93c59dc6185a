"""Uses conda-forge's h5py or PETSc, as built for MPICH: stack.py h5py|petsc [paused].

With `paused`, the last rank stops in the middle, and rank 0 prints how many seconds its error has taken.
"""

import os
import signal
import sys
import time

import numpy as np
from mpi4py import MPI

WORLD = MPI.COMM_WORLD
UNKNOWNS = 2000


def write_file() -> None:
    import h5py

    with h5py.File("rows.h5", "w", driver="mpio", comm=WORLD) as file:
        rows = file.create_dataset("rows", (WORLD.size, 1000), "f8", chunks=(1, 500), compression="gzip")
        with rows.collective:
            rows[WORLD.rank] = WORLD.rank
    with h5py.File("rows.h5", driver="mpio", comm=WORLD) as file:
        assert (file["rows"][:] == np.arange(WORLD.size)[:, None]).all()


def solve() -> None:
    """MUMPS calls MPI from Fortran."""
    from petsc4py import PETSc

    matrix = PETSc.Mat().createAIJ([UNKNOWNS, UNKNOWNS], nnz=3)
    for row in range(*matrix.getOwnershipRange()):
        for column, value in (row - 1, -1), (row, 2.001), (row + 1, -1):
            if 0 <= column < UNKNOWNS:
                matrix[row, column] = value
    matrix.assemble()
    for kind in "gamg", "hypre", "lu":
        solution, wanted = matrix.createVecs()
        wanted.set(1)
        solver = PETSc.KSP().create()
        solver.setOperators(matrix)
        solver.setTolerances(1e-12)
        solver.getPC().setType(kind)
        if kind == "lu":
            solver.getPC().setFactorSolverType("mumps")
        solver.solve(wanted, solution)
        assert (matrix * solution - wanted).norm() < 1e-6, kind


def main(package: str, *how: str) -> None:
    work = {"h5py": write_file, "petsc": solve}[package]
    assert MPI.Get_library_version().startswith("Shoal")
    work()
    WORLD.Barrier()
    if not how:
        print("right")
        return
    if WORLD.rank == WORLD.size - 1:
        os.kill(os.getpid(), signal.SIGSTOP)
    start = time.monotonic()
    try:
        work()
    except Exception as error:
        print(f"error after {time.monotonic() - start:.1f} s: {type(error).__name__}", flush=True)
        WORLD.Abort(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
