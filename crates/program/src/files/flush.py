"""Writes out Python's file objects for a commit. The library runs this in the program's own interpreter."""

import gc
import io
import sys
import weakref

# The collector does not list what `gc.freeze` has frozen. These streams were found before the last freeze that is known.
_frozen: weakref.WeakSet[object] = weakref.WeakSet()
# An object that has been made since, and so is listed unless the program has frozen more.
_witness: object = sys.modules


def flush(descriptors: list[int]) -> str:
    """Flushes those on these descriptors, and the standard streams. A failure is given as a descriptor and its cause."""
    streams: list[object] = [sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__]
    if descriptors:
        streams += _streams()
    # A wrapper passes its flush on to what it wraps, so the order does not matter.
    for stream in streams:
        try:
            descriptor = stream.fileno()  # type: ignore[attr-defined]
        except Exception:  # It is closed or detached, or has no file.
            continue
        if descriptor in descriptors or descriptor in (1, 2):
            try:
                stream.flush()  # type: ignore[attr-defined]
            except (BrokenPipeError, ConnectionResetError):
                pass  # A reader that has gone is for the program to judge.
            except Exception as error:
                return f"{descriptor} {error}"
    return ""


def place_in_input() -> str:
    """How far the script has read in its standard input, or -1. A commit compares that with an earlier job's place."""
    try:
        return str(sys.__stdin__.tell())  # type: ignore[union-attr]
    except Exception:  # It is closed, or a `for` is going through it.
        return "-1"


def _streams() -> list[object]:
    global _witness
    kinds = set().union(*map(_kinds, (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.BufferedIOBase)))
    listed = [each for each in gc.get_objects() if type(each) in kinds or each is _witness]
    if gc.get_freeze_count() and not any(each is _witness for each in listed):
        # Freezing again takes in younger objects too, so it is done only once for each freeze of the program's.
        gc.unfreeze()
        _frozen.update(each for each in gc.get_objects() if type(each) in kinds)
        gc.freeze()
        _witness = []
    return [*listed, *_frozen]


def _kinds(kind: type) -> set[type]:
    return {kind}.union(*map(_kinds, type.__subclasses__(kind)))
