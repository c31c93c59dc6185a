"""Shoal's resilient loop and its checkpoints, for programs that use mpi4py. See docs/recovery.md."""

from __future__ import annotations

import contextlib
import ctypes
import dis
import inspect
import os
import sys
import sysconfig
import traceback
from array import ArrayType
from collections.abc import Callable, Iterator
from types import FrameType
from typing import TYPE_CHECKING, Any, TypeVar

__all__ = ["commit", "depend_on", "protect", "run_resilient", "sync", "wait"]

T = TypeVar("T")

# A model's own children inherit the variable that names its keeper. A worker of `multiprocessing` imports the script again.
_IS_RANK = os.environ.get("PMI_SHOAL_KEEPER", f"{os.getppid()}:").startswith(f"{os.getppid()}:")
if _IS_RANK or TYPE_CHECKING:
    from mpi4py import MPI

    # Through mpi4py's own module, so that it is the MPI library which that is linked with.
    _library = ctypes.CDLL(MPI.__file__)

# These keep each array alive and in place while the library has the address: the NumPy array that owns it, or else a view.
_owners: dict[str, Any] = {}
# The type of each name's elements, and whether they lie in Fortran's order. A restore brings back only their bytes.
_types: dict[str, Any] = {}
_orders: dict[str, bool] = {}
# The address and the size of each array that a variable of its name held when it was protected, and where that variable was.
_variables: dict[str, tuple[tuple[int, int], set[Any]]] = {}
# The modules that have been looked at, and the folders of those that are not the program's own.
_modules: set[str] = set()
_INSTALLED = tuple(os.path.join(sysconfig.get_path(name), "") for name in ("stdlib", "purelib", "platlib"))
# MPIX_ERR_PROC_FAILED and MPIX_ERR_REVOKED, which mpi4py's binary wheel has no names for.
_FAULTS = (101, 103)


def _check(code: int) -> None:
    if code != MPI.SUCCESS:
        raise MPI.Exception(code)


# This process becomes the keeper, and starts the script again. There the call returns at once.
if _IS_RANK:
    _check(_library.MPIX_Enter_keeper())


def run_resilient(model: Callable[[], T]) -> T:
    """Calls `model`, and gives its result once it has returned on every rank. After a fault the whole script starts again.

    A fault may raise MPI.Exception in it first, which it should let pass. Any other exception ends the job.
    """
    if not _IS_RANK:
        raise RuntimeError("a rank has started this process, so it cannot have a resilient loop of its own")
    results: list[T] = []

    def run_pass(_context: int | None) -> int:
        try:
            _depend_on_new_modules()
            results.append(model())
            _depend_on_new_modules()
        except BaseException as error:
            if not (isinstance(error, MPI.Exception) and error.error_class in _FAULTS):
                traceback.print_exc()
                sys.stdout.flush()
                sys.stderr.flush()
            return MPI.ERR_OTHER
        return MPI.SUCCESS

    _check(_library.MPIX_Run_resilient(ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(run_pass), None))
    _owners.clear()
    return results[0]


def depend_on(file: str | os.PathLike[str]) -> None:
    """Ends the job if the file is not as it was when an earlier pass named it. The program's own modules need no naming."""
    _check(_library.MPIX_Checkpoint_depend_on(os.fsencode(file)))


def _depend_on_new_modules() -> None:
    """To read all installed modules too would double the time of each start."""
    for name in sys.modules.keys() - _modules:
        _modules.add(name)
        # Some modules import others as soon as they are asked for an attribute.
        file = inspect.getattr_static(sys.modules.get(name), "__file__", None)
        if isinstance(file, str) and file.endswith(".py") and not file.startswith(_INSTALLED) and os.path.isfile(file):
            depend_on(file)


def _check_layout(name: str, array: Any) -> None:
    """Refuses a NumPy array that its bytes alone would not bring back."""
    if array.dtype.hasobject:
        raise TypeError(f"the array {name} holds Python objects, which a checkpoint cannot save")
    if hasattr(type(array), "mask"):
        raise TypeError(f"the array {name} has a mask; protect its data and its mask, each under a name")
    if array.size and _types.setdefault(name, array.dtype) != array.dtype:
        raise TypeError(f"the array {name} had the type {_types[name]}, and a restore would take its bytes for that")
    is_fortran = array.flags.f_contiguous
    if is_fortran != array.flags.c_contiguous and _orders.setdefault(name, is_fortran) != is_fortran:
        order = "F" if _orders[name] else "C"
        raise ValueError(f"the array {name} has changed its order in memory; protect a copy with order='{order}'")


def _note_layout(name: str, array: Any) -> None:
    """Has checkpoints say how the array lies in its bytes. The job ends if the one that has restored it says otherwise."""
    if array.size:
        _library.MPIX_Adapter_note_layout(name.encode(), b"type", str(array.dtype).encode())
    if array.flags.f_contiguous != array.flags.c_contiguous:
        _library.MPIX_Adapter_note_layout(name.encode(), b"order", b"F" if array.flags.f_contiguous else b"C")


def _is_numpy(array: Any) -> bool:
    return isinstance(array, getattr(sys.modules.get("numpy"), "ndarray", ()))


def _owner(array: Any, view: MPI.buffer) -> Any:
    while isinstance(array, memoryview) or (_is_numpy(array) and not array.flags.owndata):
        array = array.obj if isinstance(array, memoryview) else array.base
    if isinstance(array, (bytearray, ArrayType)) and view.nbytes:
        return memoryview(array)
    return array if _is_numpy(array) else view


def _is_dropped(name: str) -> bool:
    """Whether only this module refers to the array's owner. The counts are compared with those of unshared objects."""
    unshared: dict[str, Any] = {"owner": object(), "view": memoryview(bytearray())}
    if isinstance(_owners[name], memoryview):
        return sys.getrefcount(_owners[name].obj) == sys.getrefcount(unshared["view"].obj)
    return _is_numpy(_owners[name]) and sys.getrefcount(_owners[name]) == sys.getrefcount(unshared["owner"])


def _references(**arguments: Any) -> int:
    return sys.getrefcount(arguments["unshared"])


def _scopes(frame: FrameType | None) -> Iterator[tuple[Any, Any]]:
    """The variables of the model's calls in progress, and the attributes and entries of what those hold.

    Each comes after what tells it from the others, and keeps nothing alive: a function's code, or an object's id.
    """
    while frame and frame.f_globals is not globals():
        for home, scope in ((frame.f_code, frame.f_locals), (id(frame.f_globals), frame.f_globals)):
            yield home, scope
            for value in list(scope.values()):
                with contextlib.suppress(AttributeError):
                    yield id(value), value if type(value) is dict else object.__getattribute__(value, "__dict__")
        frame = frame.f_back


def _places(name: str, scopes: list[tuple[Any, Any]]) -> Iterator[tuple[Any, tuple[int, int]]]:
    """The scope, and the address and the size, of each array that goes by this name in the program."""
    for home, value in ((home, scope[name]) for home, scope in scopes if name in scope):
        with contextlib.suppress(TypeError, ValueError, BufferError):
            view = MPI.buffer.frombuffer(value, readonly=False)
            yield home, (view.address, view.nbytes)


def _held(arrays: dict[str, Any], caller: FrameType) -> set[str]:
    """The names of those that the program has not made just for this call."""
    # A call with `**` holds each argument more often than a plain one, so the unshared object is passed in the same way.
    is_unpacked = dis.opname[caller.f_code.co_code[caller.f_lasti]] == "CALL_FUNCTION_EX"
    unshared = _references(**{"unshared": object()}) if is_unpacked else _references(unshared=object())
    return {name for name in arrays if sys.getrefcount(arrays[name]) > unshared}


def _protect(arrays: dict[str, Any], held: set[str], scopes: list[Any]) -> None:
    for name, array in arrays.items():
        view = MPI.buffer.frombuffer(bytearray() if array is None else array, readonly=False)
        datatype = MPI.BYTE
        if _is_numpy(array):
            _check_layout(name, array)
            if array.dtype.char in "bBhHiIlLqQfdFD":
                datatype = MPI.Datatype.fromcode(array.dtype.char)
        start, count = ctypes.c_void_p(view.address), ctypes.c_int64(view.nbytes // datatype.size)
        _check(_library.MPIX_Checkpoint_protect_c(name.encode(), start, count, ctypes.c_void_p(datatype.handle)))
        if _is_numpy(array):
            _note_layout(name, array)
        # An empty array that was made just for this call stands for None.
        _owners[name] = _owner(array, view) if view.nbytes or name in held else view
        _variables.pop(name, None)
        place = (view.address, view.nbytes)
        if view.nbytes and (homes := {home for home, other in _places(name, scopes) if other == place}):
            _variables[name] = (place, homes)


def _is_replaced(name: str, scopes: list[Any]) -> bool:
    """Whether the variable that held the array now holds another of its size, as after a swap."""
    place, homes = _variables[name]
    places = list(_places(name, scopes))
    # A function may have returned it to a variable of the same name.
    holders = {home for home, other in places if other == place}
    homes |= holders
    return not holders and any(home in homes and other[1] == place[1] for home, other in places)


def protect(**arrays: Any) -> None:
    """Restores each array in place, and has every commit save it. Giving a name again only says where its array now is."""
    caller = sys._getframe(1)
    _protect(arrays, _held(arrays, caller), list(_scopes(caller)))


def commit(**arrays: Any) -> None:
    """Makes a checkpoint of the protected arrays. All ranks call it. Give it those that may have been swapped or replaced."""
    caller = sys._getframe(1)
    held, scopes = _held(arrays, caller), list(_scopes(caller))
    if unknown := [name for name in arrays if name not in _owners]:
        raise ValueError(f"the array {unknown[0]} is committed, but was never protected, so nothing would restore it")
    _protect(arrays, held, scopes)
    for name in [name for name in _owners if name not in arrays]:
        remedy = f"change it in place, or commit({name}={name})"
        if _is_dropped(name):
            raise ValueError(f"the program has dropped the array {name}; {remedy}")
        if name in _variables and _is_replaced(name, scopes):
            raise ValueError(f"the variable {name} no longer holds the array that was protected; {remedy}")
    _depend_on_new_modules()
    _check(_library.MPIX_Checkpoint_commit())


def wait() -> bool:
    """Waits until the last commit is confirmed. False if a write to disk has failed, which ends no job. All ranks call it."""
    return _is_written(_library.MPIX_Checkpoint_wait())


def sync() -> bool:
    """Like `wait`, but the last commit goes to disk whether it is due or not. False if it is not there. All ranks call it."""
    return _is_written(_library.MPIX_Checkpoint_sync())


def _is_written(code: int) -> bool:
    if MPI.Get_error_class(code) == MPI.ERR_IO:
        return False
    _check(code)
    return True
