"""Rank 1 revokes an intercommunicator while the others are in a lower-case reduction on it."""

from contextlib import suppress

from mpi4py import MPI

world = MPI.COMM_WORLD
side = world.rank // 2
comm = MPI.Intracomm(world.Split(side)).Create_intercomm(0, world, 2 - 2 * side)
comm.allreduce(1)
merged = comm.Merge()
own = merged.Create(comm.group)
world.Barrier()
if world.rank != 1:
    with suppress(MPI.Exception):
        comm.allreduce(1)
comm.Revoke()
# The program's own are made as mpi4py's are, and are not revoked.
counts = comm.Shrink().allreduce(1), merged.allreduce(1), own.allreduce(1)
if world.rank == 0:
    print(*counts)
