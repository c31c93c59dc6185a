# A signal handler that finalized hung the job

No case. A check of the promises found it.

**How it showed.** A signal interrupted a busy collective. Its handler called `MPI_Finalize`, or called `exit` in a program that finalizes in an exit handler. The rank hung for ever, and the others until `SHOAL_DEADLINE`.

**Cause.** The handler waited for the engine's lock, which its own thread held. The pulse went on.

**Fix.** The engine may be in any state then, so the rank cannot finalize. If the stack shows a signal handler, and the lock cannot be had for 2 s, `MPI_Finalize` prints a line and returns `MPI_ERR_OTHER`.
It calls no error handler, since a fatal one would cut short whatever the program still saves. The exit that follows is one without finalizing, which the others hear of.

**Test.** `a_signal_handler_that_finalizes_inside_a_call_goes_on_and_ends_the_job` in [endings.rs](../../tests/suite/endings.rs) hangs without the fix.

**Cost.** `MPI_Finalize` walks the stack once.

**Left open.** [Any other call](../../tests/known/signal_handler_waits_for_itself/README.md) from such a handler, but for `MPI_Abort`, still hangs.
