# ruff: noqa
# mypy: ignore-errors
"""The recipe of examples/python/pi.py. Rank 3 crashes before step 3."""
import os, sys, time
import numpy as np
from mpi4py import MPI

def total(comm):
    if sys.argv[1] == "allreduce":
        return comm.allreduce(1.0)
    value = np.array(1.0)
    comm.Allreduce(MPI.IN_PLACE, value)
    return float(value)

def unless_lost(call, *arguments):
    try:
        return call(*arguments)
    except MPI.Exception as error:
        if error.error_class not in (MPI.ERR_PROC_FAILED, MPI.ERR_REVOKED):
            raise

comm, step = MPI.COMM_WORLD, 0
rank = comm.rank
while step < 6:
    if step == 3 and rank == 3:
        time.sleep(0.5)
        os.kill(os.getpid(), 9)
    value = unless_lost(total, comm)
    if value is None:
        print(f"rank {rank} has an error", flush=True)
        comm.Revoke()
    if unless_lost(comm.Agree, value is not None):
        step += 1
    else:
        comm = comm.Shrink()
print(f"rank {rank} is done", flush=True)
