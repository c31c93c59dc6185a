# SIGTERM and then SIGKILL lost the checkpoint

**Found by** a model that wrote none of the code, testing the fixes of launchers and checkpoints.

**How it showed.** A model stopped short at SIGTERM and finalized. Its launcher was then killed, and the next job deleted `finished-*`.

**Cause.** The folder got its name back only as the launcher exited.

**Fix.** A launcher that has passed on a request to end gives its ranks no receipt. So they do not sign out, and the folder is never renamed.

**Test.** `a_job_that_was_asked_to_end_can_be_resumed_though_its_launcher_was_then_killed` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs) fails without the fix.

**Cost.** A script's next program finds that checkpoint, as the next job would.
