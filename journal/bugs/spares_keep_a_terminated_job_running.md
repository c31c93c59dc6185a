# Idle spares replace ranks that obey SIGTERM, so the job runs on

**Found by** a model that wrote none of the code, testing spares. It is open, and [its test](../../tests/known/spares_keep_a_terminated_job_running) is expected to fail.

**How it shows.** Spares replace ranks that obey SIGTERM by exiting from a handler, so the job can run on to its end.

**Cause.** An idle spare drops a request to end that the working ranks handle.

**A fix was undone.** The spare kept the signal, and raised it once it had a rank. Another such model then showed a job that had handled and committed a SIGHUP act on it again after a later crash (`spare_repeats_a_signal_that_the_job_has_handled`). That wrong result is worse. A spare would have to know whether its checkpoint came after the signal was handled.
