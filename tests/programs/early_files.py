"""Writes a header to `series`, and keeps the file. With LATE it does so before it has a keeper. Rank 1 crashes once."""

import os
import signal
import sys

if "LATE" not in os.environ:
    import shoal_checkpoint

series = open("series", "w")  # noqa: SIM115
series.write("head\n")
series.flush()

import numpy  # noqa: E402
import shoal_checkpoint  # noqa: E402
from mpi4py import MPI  # noqa: E402


def model() -> None:
    rank, step, length = MPI.COMM_WORLD.rank, numpy.zeros(1, int), numpy.full(1, len("head\n"))
    shoal_checkpoint.protect(step=step, length=length)
    series.seek(int(length[0]))
    while step[0] < 30:
        MPI.COMM_WORLD.Barrier()
        step += 1
        if rank == 0:
            length += series.write(f"{step[0]}\n")
        if step[0] % 5 == 0:
            shoal_checkpoint.commit()
            shoal_checkpoint.wait()
        if step[0] == 17 and rank == 1 and not os.path.exists("fault"):
            os.mkdir("fault")
            if sys.argv[1:]:
                MPI.COMM_WORLD.Abort(7)
            os.kill(os.getpid(), signal.SIGKILL)


shoal_checkpoint.run_resilient(model)
