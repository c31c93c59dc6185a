"""Shoal's resilient loop and its checkpoints, for programs that use mpi4py. See docs/recovery.md."""

import ctypes
from collections.abc import Callable
from typing import Any, TypeVar

from mpi4py import MPI

__all__ = ["commit", "protect", "run_resilient", "wait"]

T = TypeVar("T")

# Through mpi4py's own module, so that it is the MPI library which that is linked with.
_library = ctypes.CDLL(MPI.__file__)
# A view keeps its array alive and in place while the library has the address.
_views: dict[str, MPI.buffer] = {}


def _check(code: int) -> None:
    if code != MPI.SUCCESS:
        raise MPI.Exception(code)


def run_resilient(model: Callable[[], T]) -> T:
    """Calls `model` until it has returned on every rank, and gives its result.

    A fault raises MPI.Exception in it, which it should let pass. Any other exception ends the loop on every rank.
    """
    results: list[T] = []
    errors: list[BaseException] = []

    def run_pass(_context: int | None) -> int:
        errors.clear()
        try:
            results[:] = [model()]
        except BaseException as error:
            errors.append(error)
        _views.clear()
        return MPI.ERR_OTHER if errors else MPI.SUCCESS

    code = _library.MPIX_Run_resilient(ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(run_pass), None)
    if code != MPI.SUCCESS:
        raise MPI.Exception(code) from next(iter(errors), None)
    return results[0]


def protect(**arrays: Any) -> None:
    """Restores each array in place, and has every commit save it. To put another under its name, first give None."""
    for name, array in arrays.items():
        view = MPI.buffer.frombuffer(bytearray() if array is None else array, readonly=False)
        if getattr(getattr(array, "dtype", None), "hasobject", False):
            raise TypeError(f"the array {name} holds Python objects, which a checkpoint cannot save")
        start, count = ctypes.c_void_p(view.address), ctypes.c_int64(view.nbytes)
        _check(_library.MPIX_Checkpoint_protect_c(name.encode(), start, count, ctypes.c_void_p(MPI.BYTE.handle)))
        _views[name] = view


def commit() -> None:
    """Makes a checkpoint of the protected arrays. All ranks call it."""
    _check(_library.MPIX_Checkpoint_commit())


def wait() -> None:
    """Waits until the last commit is confirmed. All ranks call it."""
    _check(_library.MPIX_Checkpoint_wait())
