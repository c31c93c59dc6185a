# The tidal model

## A digest that shows something

The model is there to show that sums do not depend on the layout, so its digest has to depend on the
sums and on nothing that timing can change. The budget's sums are hashed bit for bit. An overlapped
transpose lands at a different step on each rank and in each run, so what it contributes is added to the
digest, not chained into it, and never feeds back into the water. Measured on MPICH 5.0.2 with 6 ranks: blocking and
overlapped runs give the same digest.

The receiver of a transpose cannot know the sender's state. Sending a checksum would show damage but not
a stale or misplaced block. So each block is generated from its first word, the step and both ranks, and
the receiver generates it again.

## The scheme

A staggered grid is what ocean models use, but its Coriolis term needs the corners of the halo, or two
exchanges a step. Collocated finite volumes need four neighbours once, and conserve water by construction,
which makes the budget a sharp check. They are more diffusive, which does not matter here. Measured on MPICH with
1 to 7 ranks: the budget closes to 4e-15 or better, against a limit of 1e-9.

## Checkpoints

A copy held by a buddy on another node needs no file system. But standard MPI does not say which ranks
share a node once spares have moved in, and two failures can take both copies. Files in a shared directory
are what forecast centres have, so they won. Neither was timed.

Naming files by step and rank is unsafe: a frozen rank that wakes would write the same name as its
replacement. Each attempt therefore draws a random name, and the name that counts lives only in the
survivors' memory, changed only by `MPIX_Comm_agree`. The price is that a whole job cannot restart from them.

The first draft aborted the job when a checkpoint could not be read. But a rank that wakes in the middle
of a restore finds its file long since deleted, and would have ended a healthy job. It now only exits.

Emulated, on a busy machine: 60 runs on 4x2 each lost a node and then a rank 0 to 400 ms later, a third of
them a spare too, with a checkpoint every 10 steps. All ended on the digest of a run without faults. The
slowest recovery took 0.73 s from the error. In one run of `make demo-faults` the two took 0.21 s and 0.61 s.
