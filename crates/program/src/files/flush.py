"""Writes out Python's file objects for a commit. The library runs this in the program's own interpreter."""

import gc
import io
import sys


def flush(descriptors: list[int]) -> str:
    """Flushes those on these descriptors, and the standard streams. A failure is given as a descriptor and its cause."""
    streams = [sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__]
    if descriptors:
        kinds = set().union(*map(_kinds, (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.BufferedIOBase)))
        streams += [each for each in gc.get_objects() if type(each) in kinds]
    # A wrapper passes its flush on to what it wraps, so the order does not matter.
    for stream in streams:
        try:
            descriptor = stream.fileno()  # type: ignore[union-attr]
        except Exception:  # It is closed or detached, or has no file.
            continue
        if descriptor in descriptors or descriptor in (1, 2):
            try:
                stream.flush()  # type: ignore[union-attr]
            except (BrokenPipeError, ConnectionResetError):
                pass  # A reader that has gone is for the program to judge.
            except Exception as error:
                return f"{descriptor} {error}"
    return ""


def _kinds(kind: type) -> set[type]:
    return {kind}.union(*map(_kinds, type.__subclasses__(kind)))
