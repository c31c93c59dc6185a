# A model that polls a piped standard input fails after a recovery

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** Rank 0 polls for an operator's commands. If one has ever come, the first commit after a recovery fails. The first release went on.

**Cause.** A pipe that a pass has read [is withdrawn](standard_input_is_not_parked_by_a_recovery.md), and its stand-in is always readable.

**Fix.** None. The same calls are made by a model that takes its forcing from the pipe, which would be wrong with status 0.

**Test.** [The case](../../tests/known/polling_standard_input_fails_after_a_recovery) is expected to fail. Take commands from a named pipe on another descriptor.
