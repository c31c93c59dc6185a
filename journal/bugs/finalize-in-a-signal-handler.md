# A signal handler that finalized hung the job

No case. A check of the promises found it.

**How it showed.** A signal interrupted a busy collective. Its handler called `MPI_Finalize`, or called `exit` in a program that finalizes in an exit handler. The rank hung for ever, and the others until `SHOAL_DEADLINE`.

**Cause.** The handler waited for the engine's lock, which its own thread held. The pulse went on.

**Fix.** The engine may be in any state then, so the rank cannot finalize. If the stack shows a signal handler, and the lock cannot be had for 2 s, `MPI_Finalize` prints a line and returns `MPI_ERR_OTHER`.
It calls no error handler, since a fatal one would cut short whatever the program still saves. The exit that follows is one without finalizing, which the others hear of.

**Test.** `a_signal_handler_that_finalizes_inside_a_call_goes_on_and_ends_the_job` in [output_at_exit.rs](../../tests/suite/diagnosis/output_at_exit.rs) hangs without the fix.

**Cost.** None.

## Any other call

**How it showed.** A handler that called `MPI_Barrier` hung in the same way. And one that finalized between calls was refused if another thread kept the lock for 2 s.

**Fix.** The lock notes who last took it. A handler waits for another thread however long that takes. If it has waited 2 s for its own, any call but `MPI_Finalize` and `MPI_Abort` prints a line and ends the process with status 101.
It also stops making way for those who want the lock, since the interrupted call may be one. The stack is now walked only after a long wait.

**Test.** `any_other_call_from_such_a_handler_ends_the_job` in [output_at_exit.rs](../../tests/suite/diagnosis/output_at_exit.rs) hangs without the fix. `a_lock_is_jammed_by_this_thread_and_not_by_another_that_is_slow` is in `shoal/src/runtime/lock.rs`.

**Cost.** One store when the lock is taken without its bias.

**Limits.** MPI allows no call from a handler, and this does not make one safe. A signal can also come inside `malloc`, under the lock of a table of handles, or just before the holder is noted.

**Attacked.** No rank was ended for calls from a user's operation, its coroutine, an attribute callback or an error handler, nor among three threads that called MPI while they got 5,000 signals (measured).
The lock's test fails if `is_jammed` gives up on another thread, as it did before. The hangs inside `malloc` and under a table's lock are both real, and have [a test](../../tests/known/signal_handler_waits_for_a_lock/README.md).

**Attacked again.** Three threads of each of four ranks made collectives, while six handlers that called no MPI slept for 2.5 s in them, which is longer than the lock's patience. All calls succeeded (measured).
Making way had no test. `a_signal_handler_does_not_make_way_for_the_call_that_it_has_interrupted` in `lock.rs` signals a thread that waits for the lock, and fails without that part of the fix.

One thing broke. A thread that has ended the lock's bias holds its plain mutex until the favourite has left, and was noted only then. A handler that interrupted it there took the favourite for the holder, and so its `MPI_Finalize` hung (measured, 3 runs of 3).
The thread is now noted as it takes the plain mutex, and the favourite counts too while it is inside. That call now returns its error. The test of both holders in `os/src/biased.rs` fails without this, and it costs nothing.

**Attacked a third time.** Three threads of each of up to four ranks made collectives, with a signal every millisecond whose handler slept and called no MPI. All results were right (measured).
By reading, the earlier note shows only to the thread that holds the plain mutex, and so only to its own signal handler. The two new tests passed 40 times on four cores, and 40 times on one.
