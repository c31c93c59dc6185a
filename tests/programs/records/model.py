"""model.py KIND [frozen]: the same as model.c, for Python's files and for the libraries that its packages bring along."""

import gc
import importlib
import os
import signal
import sys
import threading
from typing import Any

import numpy
import shoal_checkpoint
from mpi4py import MPI

STEPS = 40
KIND = sys.argv[1]


def open_series(step: int) -> Any:
    mode = "r+" if step else "w"
    if KIND in ("text", "binary"):
        file = open("series", mode + KIND[0])  # noqa: SIM115
        file.seek(3 * step)
        return file
    if KIND == "h5py":
        file = importlib.import_module("h5py").File("series", mode)
        return file["level"] if step else file.create_dataset("level", (STEPS,), "i4", chunks=(4,), compression="gzip")
    file = importlib.import_module("netCDF4").Dataset("series", mode, format=KIND)
    if not step:
        file.createDimension("time")
        file.createVariable("level", "i4", ("time",))
    return file["level"]


def model() -> None:
    is_writer, step = MPI.COMM_WORLD.rank == 0, numpy.zeros(1, int)
    shoal_checkpoint.protect(step=step)
    series: Any = open_series(int(step[0])) if is_writer else None
    if "frozen" in sys.argv:
        gc.freeze()
    while step[0] < STEPS:
        MPI.COMM_WORLD.Barrier()
        line = f"{step[0] + 1:02}\n"
        if is_writer and KIND in ("text", "binary"):
            series.write(line if KIND == "text" else line.encode())
        elif is_writer:
            series[step[0]] = step[0] + 1
        step += 1
        if step[0] % 5 == 0:
            shoal_checkpoint.commit()
            shoal_checkpoint.wait()
        if step[0] == 17 and is_writer and not os.path.exists("fault"):
            os.mkdir("fault")
            os.kill(os.getpid(), signal.SIGKILL)
    if is_writer:
        records = numpy.loadtxt("series") if KIND in ("text", "binary") else series[:]
        assert list(records) == list(range(1, STEPS + 1)), records
        print("the series is whole")


threading.Thread(target=threading.Event().wait, daemon=True).start()
shoal_checkpoint.run_resilient(model)
