# A wait for a lock that had timed out kept others from it

Found by a model that wrote none of the code, testing one-sided calls.

**How it showed.** With `SHOAL_MESSAGE_DEADLINE`, a rank gave up on a lock of another node. Later, a third rank could not get that lock, though nobody held it.

**Cause.** The waiter's ticket stayed on show at the target.

**Fix.** A failed wait sends `Unlock`, which now takes the ticket back too.

**Test.** `a_wait_for_a_lock_that_has_timed_out_keeps_nobody_from_it`, in `tests/suite/files_and_windows/one_sided_completion.rs`.
