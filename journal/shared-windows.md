# Shared-memory windows, and locks that a failure cannot strand

Models call `MPI_Win_allocate_shared` to keep one copy of a table on each node. These choices were reasoned, not timed.

**Memory.** A window is a room in the node's anonymous file, so a crash leaves nothing in /dev/shm. The last rank to
free it gives the pages back. If one dies first, they last until the job ends.

**Freeing waits for nobody.** The standard advises a barrier, to keep a target's memory alive for the others. A room does
that by itself. And a rank that frees a window on its way to recovery would have its barrier taken for another's fence.
Without one, that fence gets an error.

**Locks.** A futex or a ticket lock cannot tell a holder that computes from one that is stopped. Here the lock's words name
every holder ([locks.rs](../crates/shoal/src/raw/window/locks.rs)). A waiter posts a receive from one of them that nothing
will match, and the engine's vigil does the rest: a holder that is killed, paused or gone becomes an error, and one that
computes is waited for. The lock is never handed on, since what it guards may be half written.

There is no queue, so a stopped waiter blocks nobody. The price is that locks are not fair, and that a waiter looks once a
millisecond after its first 10.

**What is not promised.** Loads and stores are the program's own. A paused rank that wakes can still write to a window, so
survivors should make a new one.
