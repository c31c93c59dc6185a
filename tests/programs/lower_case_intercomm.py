"""RANK revokes|dies: one rank does that while the others are in a lower-case reduction on an intercommunicator."""

import signal
import sys
from contextlib import suppress

from mpi4py import MPI

world = MPI.COMM_WORLD
side = world.rank // 2
comm = MPI.Intracomm(world.Split(side)).Create_intercomm(0, world, 2 - 2 * side)
comm.allreduce(1)
merged = comm.Merge()
own = merged.Create(comm.group)
dies = sys.argv[2] == "dies"
with suppress(MPI.Exception):
    world.Barrier()
    if world.rank != int(sys.argv[1]):
        comm.allreduce(1)
    elif dies:
        signal.raise_signal(signal.SIGKILL)
comm.Revoke()
shrunk = comm.Shrink()
# The program's own are made as mpi4py's are, and are not revoked.
counts = [each.allreduce(1) for each in ([shrunk] if dies else [shrunk, merged, own])]
if world.rank == 0:
    print(*counts)
