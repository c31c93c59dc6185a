# A nonblocking collective write that was refused blocked

Found by a model that wrote none of the code, testing files.

**How it showed.** A job with no fault deadlocked.

**Cause.** The refusal was told to the others on the caller's thread.

**Fix.** It joins the queue of collective calls.

**Test.** `a_nonblocking_collective_write_that_is_refused_waits_for_nobody` in [file_losses.rs](../../tests/suite/files_and_windows/file_losses.rs).
