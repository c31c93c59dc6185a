# A stream to a monitor failed a commit

Found by a model that wrote none of the code, testing the fixes to the resilient loop.

**How it showed.** A healthy job ended if the monitor had gone, or a thread waited for its commands.

**Cause.** Writing out piped streams made every error fatal, and waited for streams that only read.

**Fix.** Only streams with unwritten text are waited for, and a reader that has gone is left to the program.

**Test.** `a_stream_to_a_monitor_fails_no_commit` in [streams.rs](../../tests/suite/recovery/streams.rs).
