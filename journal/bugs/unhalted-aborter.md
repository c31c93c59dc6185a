# Output was lost when SIGTERM overtook an abort, or a writer had no core

**How it showed.** Sixteen threads called `MPI_Abort` and sixteen wrote as SIGTERM came. A writer's buffer was lost in 9 runs of 317 on one core (measured).

**Cause.** [An earlier fix](halted-with-the-loaders-lock.md) kept halts out of every attempt. But an abort's report is an attempt, and so is its waiting for the end when a signal has come first.
That thread never answered. In each run that lost output, the trace showed the ending give it up after 0.2 s. It then had to leave alone every stream that was locked, and all of C++.

**Fix.** A thread that has noted what it leaves unfinished can be halted in its attempts. It gives up its signal stack meanwhile, so the halt's frames cannot go over those that are there.

**Found beside it.**
- A writer had 0.1 s by the clock to finish, even if it had no core for all that time. Now [a gap between two looks at it](../../crates/program/src/exit/patience.rs) counts for at most 1 ms. The same holds for a thread that sleeps without answering.
- From reading the code: a thread that was once seen in a slow write cost its file's buffer even if it later halted at rest. A request to end made a writer give up its buffer if another thread was just putting off the same request.
  And an attempt inside another let a halt in as it ended.
  The first two are staged by [ending_races.c](../../tests/programs/ending_races.c), which lost its line in 20 runs of 20 without each mend. The third has a unit test in [attempt.rs](../../crates/program/src/exit/attempt.rs).

**Test.** `a_signal_that_overtakes_an_abort_halts_the_aborting_thread_and_saves_all` and `the_time_in_which_a_writer_has_no_core_does_not_count_against_it` in [output_at_crash.rs](../../tests/suite/diagnosis/output_at_crash.rs) are staged, and fail without the fixes.
The crowd then lost nothing in 1,013 runs on one core (measured).

**Attacked.** The same crowd still lost a buffer, in its 877th run on one core and in 1 of 3,500 more (measured). Traces showed two causes. In each a thread could not be halted, so every locked stream was left alone.
- SIGTERM came to an aborting thread in an attempt that keeps halts out, and its handler waited for the end there. Requests to end now wait until such an attempt is over.
  The test is `an_aborting_thread_can_be_halted_though_it_gets_a_signal_itself`.
- To set up the halts, the ending gave the attempts' tick the signal stack, and left it so. A tick then went over the frames of a handler that was in an attempt, and that thread crashed.
  The tick keeps its flags now. `a_halt_spares_the_frames_of_a_handler_that_has_left_its_signal_stack` had blocked the tick, and now lets one come.

Both tests fail without their fixes. The crowd then lost nothing in about 10,000 runs, 1,141 of them by its own script on one core (measured). The staged tests do not replace that program for finding new races: `make aborts` runs [it](../../tests/aborts/run), unchanged.

**Cost.** On a crowded machine, a thread that stays in I/O can delay the saving by 1.5 s instead of 0.1 s.

**Still open.** [A writer that has no core for 1.5 s](../unflushed-output.md). Some limit must stay, since the other ranks have their errors only once this one has ended.

**Why no fix is possible.** A thread that is stopped just before its `write` and one that is stopped just after it have the same buffer, and another thread cannot read their registers. To flush repeats the text of one, and not to flush loses that of the other.
Only running the thread tells them apart, and a process without privileges cannot make the kernel do that. So the rank can only wait, and any limit is passed by some thread. Telling the others first would allow a longer wait, but only up to the 5 s after which launchers kill.
[A rehearsal in a copy of the process](interrupted-output.md) would not help here: it starts from the registers, and a copy has none of another thread's.
