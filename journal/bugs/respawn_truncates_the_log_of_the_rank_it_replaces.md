# A respawn emptied the log of the rank that it replaced

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** With `./model > log.$PMI_RANK`, all that the crashed rank had printed was lost, with status 0.

**Cause.** The wrapper ran again, with the same `PMI_RANK`.

**Fix.** The launcher notes which files a rank's output goes to, also by way of a filter. Before a respawn it copies those that were not open for appending.
A new `PMI_RANK` would be worse: wrappers choose a rank's device, folder or input by it, so the new process could compute something else.

**Test.** `a_respawn_keeps_the_log_that_its_wrapper_would_empty` in [spares.rs](../../tests/suite/recovery/spares.rs).

**Limit.** A filter's file is found only if it is open by the end of start-up, and the kernel has `/proc/PID/task/PID/children`.
