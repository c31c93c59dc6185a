# A model that polls a piped standard input fails after a recovery

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** Rank 0 polls for an operator's commands. If one has ever come, the first commit after a recovery fails. The first release went on.

**Cause.** A pipe that a pass has read [is withdrawn](standard_input_is_not_parked_by_a_recovery.md), and its stand-in is always readable.

**Fix.** Each commit notes whether the pipe has moved. One that has been idle since the restored checkpoint is withdrawn only until the next commit, and its stand-in is ready only when the pipe is.
Leaving the pipe in place was rejected, since a model that reads its parameters in each pass would wait for ever.

**Test.** `a_pipe_that_has_been_idle_since_the_checkpoint_may_be_polled` in [keepers.rs](../../tests/suite/recovery/keepers.rs), whose job was seen to fail without the fix. `a_polled_pipe_repeats_no_command_in_silence_and_hangs_no_reader` holds the other side.

**Cost.** Three system calls in each commit, if standard input is a pipe.

## Still open

[A command between the restored checkpoint and the next commit](../../tests/known/polling_standard_input_fails_after_a_recovery) still fails the job.
One that was read before the fault may have changed the state that is rolled back, and only the program knows whether it did. One that comes afterwards is read just as a pass would read its parameters.
Take commands from a named pipe on another descriptor.
