# Output was lost when SIGTERM overtook an abort, or a writer had no core

**How it showed.** Sixteen threads called `MPI_Abort` and sixteen wrote as SIGTERM came. A writer's buffer was lost in 9 runs of 317 on one core (measured).

**Cause.** [An earlier fix](halted-with-the-loaders-lock.md) kept halts out of every attempt. But an abort's report is an attempt, and so is its waiting for the end when a signal has come first.
That thread never answered. In each run that lost output, the trace showed the ending give it up after 0.2 s. It then had to leave alone every stream that was locked, and all of C++.

**Fix.** A thread that has noted what it leaves unfinished can be halted in its attempts. It gives up its signal stack meanwhile, so the halt's frames cannot go over those that are there.

**Found beside it.**
- A writer had 0.1 s by the clock to finish, even if it had no core for all that time. Now [a gap between two looks at it](../../crates/os/src/exit/patience.rs) counts for at most 1 ms. The same holds for a thread that sleeps without answering.
- From reading the code, with no test of their own: a thread that was once seen in a slow write cost its file's buffer even if it later halted at rest. A request to end made a writer give up its buffer if another thread was just putting off the same request.
  And an attempt inside another let a halt in as it ended.

**Test.** `a_signal_that_overtakes_an_abort_halts_the_aborting_thread_and_saves_all` and `the_time_in_which_a_writer_has_no_core_does_not_count_against_it` in [saving.rs](../../tests/suite/saving.rs) are staged, and fail without the fixes.
The crowd then lost nothing in 1,013 runs on one core (measured).

**Cost.** On a crowded machine, a thread that stays in I/O can delay the saving by 1.5 s instead of 0.1 s.

**Still open.** [A writer that has no core for 1.5 s](../../tests/known/starved_writer_loses_its_buffer/README.md). Some limit must stay, since the other ranks have their errors only once this one has ended.
