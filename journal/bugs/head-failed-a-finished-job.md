# `./model | head` in a wrapper failed a finished job

Case: `head_in_a_wrapper_now_fails_the_job`. It came with [the fix for late crashes](wrapper-hid-a-late-crash.md).

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** The program printed a table after `MPI_Finalize`, and died of SIGPIPE. Shoal's launcher gave 141. Under Hydra the wrapper was killed without a word.

**Cause.** Every signal counted as a crash.

**Fix.** SIGPIPE is overlooked if the standard output or error has lost its reader. A witness sees that on its own copy of the pipe. For Shoal's launchers the rank looks, in a handler that it has after `MPI_Finalize`.
SIGPIPE from any other pipe still fails the job, since that may be the way of the result. A witness now says why it kills.

**Test.** `sigpipe_after_finalizing_is_a_failure_unless_the_wrapper_has_stopped_reading` in [witnesses.rs](../../tests/suite/launch/witnesses.rs) fails without the fix.

**Cost.** A filter that has crashed looks like one that has read enough. Only the wrapper gets its status.
