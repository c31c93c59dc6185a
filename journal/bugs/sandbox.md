# A sandbox entered after `MPI_Init` broke the job

Case: `sandbox_after_init_breaks_job`.

**How it showed.** After `prctl(PR_SET_DUMPABLE, 0)` or a change of user, a large all-to-all failed and closed its group. After a seccomp filter that refuses `membarrier`, the process ended with an internal error.

**Cause.** Both reading another rank's memory and `membarrier` were tried once, at start-up, and had no second way.

**Fix.** A reader that is refused asks the lender for the bytes, which come in frames, a piece at a time ([loans.rs](../../crates/engine/src/worker/single_copy.rs)). That replaces the timer after which the call failed.
A thread that cannot fence the lock's favourite waits 25 ms for its store, and the lock is never biased again. No processor's manual gives a number for that time,
but any interrupt drains a processor's stores, and they take microseconds without one.

**Test.** `errors::a_sandbox_that_forbids_reading_other_ranks_later_does_no_harm`, the simulator's `so_it_does_when_the_system_refuses_every_read`, and
`errors::a_sandbox_that_forbids_membarrier_later_does_no_harm`. The last replaces a test that demanded the crash.

**Cost.** Two new kinds of frame inside a node. In such a sandbox each piece takes a round trip; elsewhere nothing changes.

**Attacked.** A second reader refused reads and `membarrier` in one rank or in all, with four calls at once on two communicators: all-to-all, in place and persistent too, alltoallv and allgather,
of dense and strided types. `strace` showed up to 1,385 refusals in a run, and every result was right. A lender was killed at six moments, and the others had their errors within 0.1 s.
The replaced test had demanded the crash, and its successor runs the same program.
