# A signal cut off a filter of ksh93 unnoticed

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** SIGTERM killed a rank's filter with the last output, and the status was 0.

**Cause.** [The fix for filters](signal-cut-off-a-filter.md) knew only pipes, and ksh93 uses sockets.

**Fix.** A socket counts too.

**Test.** `so_does_a_filter_that_a_signal_to_the_job_cuts_off`, in `crates/cli/tests/launcher/leftovers.rs`.
