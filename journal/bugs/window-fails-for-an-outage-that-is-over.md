# A window failed for an outage that was over

Found by a model that wrote none of the code, testing the fixes to windows.

**How it showed.** Just after an outage a barrier succeeded, and `MPI_Win_lock` then ended the job, in 22 jobs of 36.

**Cause.** Data passes before the first heartbeat does, and the call believed the silence at once.

**Fix.** Calls on a window give the heartbeats 1.5 s, so a loop that polls one gets its error that much later.

**Test.** `a_window_outlives_a_silence_that_ends_just_after_the_first_call` in [outages.rs](../../crates/sim/tests/sim/recovery/outages.rs).
