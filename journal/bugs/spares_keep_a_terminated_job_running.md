# Idle spares replace ranks that obey SIGTERM, so the job runs on

**Found by** a model that wrote none of the code, testing spares.

**How it shows.** Spares replace ranks that obey SIGTERM by exiting from a handler, so the job can run on to its end.

**Cause.** An idle spare drops a request to end that the working ranks handle.

**A fix was undone.** The spare kept the signal, and raised it once it had a rank. Another such model then showed a job that had handled and committed a SIGHUP act on it again after a later crash (`spare_repeats_a_signal_that_the_job_has_handled`). That wrong result is worse. A spare would have to know whether its checkpoint came after the signal was handled.

**Fix.** A spare tells `shoal run` that it has dropped a request. If a rank exits without finalizing within a minute of SIGINT or SIGTERM, the launcher kills those spares. No signal is repeated.
A later exit is taken for a crash, as any is under Slurm and other launchers ([test](../../tests/suite/recovery/keepers.rs)). Nothing but the time tells it from the runtime error of a model that had gone on.

**Test.** `spares_do_not_replace_ranks_that_obey_sigterm_by_exiting` in [spares.rs](../../tests/suite/recovery/spares.rs). It was seen to fail without the fix.

**Cost.** A job that outlives SIGTERM does not recover from a runtime error in the next minute. In the last release its spares died at the signal.

In the resilient loop, [the keeper](../keeper.md) has since mended what is called open here.
