"""red.py intra|inter: one rank revokes while the others are in a lower-case allreduce. All then shrink."""
import sys
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
side = world.rank // 2
comm = world.Dup() if sys.argv[1] == "intra" else world.Split(side).Create_intercomm(0, world, 2 - 2 * side)
comm.allreduce(1)
world.Barrier()
print("started", flush=True)
try:
    if world.rank == 1:
        time.sleep(1)
    else:
        comm.allreduce(1)
except MPI.Exception:
    pass
comm.Revoke()
print("sum", comm.Shrink().allreduce(1), flush=True)
