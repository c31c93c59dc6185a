# ruff: noqa
# mypy: ignore-errors
# Rank 2 crashes. Rank 0 is in sendrecv, from rank 2 and to rank 1, which comes to receive a little later.
import os, time
from mpi4py import MPI
world = MPI.COMM_WORLD
size = int(os.environ.get("SIZE", 40_000_000))
world.Barrier()
if world.rank == 2:
    time.sleep(.5)
    os.kill(os.getpid(), 9)
request = None
try:
    if world.rank == 1:
        for _ in range(300):
            if os.path.exists("failed"): break
            time.sleep(.1)
        got = world.recv(source=0)
        print("received", "right" if got == b"a" * size else "WRONG", flush=True)
    elif os.environ["CONTROL"] == "1":
        request = world.isend(b"a" * size, dest=1)
        world.recv(source=2)
    else:
        world.sendrecv(b"a" * size, dest=1, source=2)
except MPI.Exception as error:
    print("rank", world.rank, "has an error:", error, flush=True)
open("failed", "w").close()
print("survivors", world.Shrink().allreduce(1), flush=True)
if request: request.wait()
