# A commit skipped a stream that another thread had locked

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** A crash lost records from before a confirmed commit, with status 0.

**Cause.** A stream whose lock was taken was passed over.

**Fix.** The commit waits, and fails once the stream has stood still for 8 s.

**Test.** `a_commit_waits_for_a_stream_that_another_thread_has_locked` in [rollback.rs](../../tests/suite/recovery/rollback.rs).
