# After a signal that the program outlived, a machine that lost its ranks failed

**Found by** a model that wrote none of the code, testing launchers, spares and tools.

**How it showed.** The model ignored SIGXCPU. A machine's only rank crashed later, and its launcher exited with 137, though the job finished.

**Cause.** After any request to end, a launcher no longer waited for word of a recovery.

**Fix.** It waits unless a rank has since exited or died of such a request, or the request has found no rank left.

**Test.** `a_signal_that_the_ranks_outlive_does_not_fail_a_machine_that_later_loses_them` in [spares.rs](../../tests/suite/recovery/spares.rs).
