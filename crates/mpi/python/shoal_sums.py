"""A sum whose bits do not depend on the number of ranks, for programs that use mpi4py. See docs/rules.md."""

import ctypes
from typing import Any

from mpi4py import MPI

__all__ = ["exact_sum"]

# Through mpi4py's own module, so that it is the MPI library which that is linked with.
_exact_sum = ctypes.CDLL(MPI.__file__).MPIX_Exact_sum_c
_exact_sum.argtypes = ctypes.c_void_p, ctypes.c_int64, ctypes.c_void_p, ctypes.POINTER(ctypes.c_double), ctypes.c_void_p


def exact_sum(terms: Any, comm: MPI.Intracomm = MPI.COMM_WORLD) -> float:
    """Collective. Adds the arrays of doubles of all ranks exactly, and rounds once. Any but a C-ordered one is copied.

    A masked array's masked cells are left out, as its own `sum` leaves them out.
    """
    view = memoryview(terms.compressed() if hasattr(type(terms), "mask") else terms)
    if view.format not in ("d", "@d", "=d", "<d"):
        raise TypeError(f"exact_sum takes an array of doubles, and this one has the format {view.format!r}")
    data = MPI.buffer.frombuffer(view if view.c_contiguous else view.tobytes("A"), readonly=True)
    total = ctypes.c_double()
    code = _exact_sum(data.address, data.nbytes // view.itemsize, MPI.DOUBLE.handle, total, comm.handle)
    if code != MPI.SUCCESS:
        raise MPI.Exception(code)
    return total.value
