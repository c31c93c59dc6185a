"""usage: given.py HABIT    A model of 40 steps, with a commit after every tenth. Some habits precede the import."""

import os
import sys

HABIT = sys.argv[1]
if HABIT == "peeks":
    sys.stdin.readline()
elif HABIT == "renames" and os.environ["PMI_RANK"] == "0":
    os.rename("result", "result.old")
    with open("result", "w") as result:
        result.write("this run\n")

import multiprocessing  # noqa: E402
import signal  # noqa: E402
from typing import Any, NamedTuple  # noqa: E402

import numpy as np  # noqa: E402
import shoal_checkpoint  # noqa: E402


class State(NamedTuple):
    step: Any
    heat: Any


def set_up() -> State:
    step = np.array(0)
    shoal_checkpoint.protect(step=step)
    is_first = step == 0
    heat = np.zeros((2, 3), "<f8" if is_first or HABIT != "swaps_bytes" else ">f8")
    if is_first and HABIT == "transposes":
        heat = np.asfortranarray(heat)
    shoal_checkpoint.protect(heat=heat)
    return State(step, heat)


def add_up_input() -> None:
    """Each step reads a line. With `skips`, the set-up first skips those that are done."""
    step, level, is_reader = np.array(0), np.array(0), MPI.COMM_WORLD.rank == 0
    shoal_checkpoint.protect(step=step, level=level)
    for _ in range(step if is_reader and HABIT == "skips" else 0):
        input()
    while step < int(os.environ.get("STOP", 40)):
        level += int(input()) if is_reader else 0
        step += 1
        if step % 10 == 0:
            shoal_checkpoint.commit()
    print("level", level)


def model() -> None:
    state = set_up()
    while state.step < 40:
        # This variable has the name of a protected array, and never was that.
        heat = state.heat + MPI.COMM_WORLD.allreduce(1)
        state.heat[...] = heat
        state.step[...] += 1
        if state.step % 10 == 0:
            shoal_checkpoint.commit()
        if state.step == 25 and MPI.COMM_WORLD.rank == 1 and not os.path.exists("crashed"):
            os.mkdir("crashed")
            os.kill(os.getpid(), signal.SIGKILL)
    if MPI.COMM_WORLD.rank == 0:
        print("level", int(state.heat[0, 0]))


if __name__ == "__main__":
    from mpi4py import MPI

    if HABIT == "pools":
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            assert pool.map_async(abs, [-1]).get(60) == [1]
    shoal_checkpoint.run_resilient(add_up_input if HABIT in ("reads", "skips") else model)
