# A signal cut off a filter, and the status was 0

Cases: `signal_cuts_off_a_filter_with_status_0`.

**Found by** a model that wrote none of the code, testing launchers.

**How it showed.** SIGTERM came while the launcher waited for a rank's `xz`. Its file was half written.

**Cause.** Nobody looked at how adopted processes ended.

**Fix.** The job fails if one dies of a signal to the job that came after a rank's end, or while that process was reading a pipe.
Not every such death counts, since scripts kill their own helpers, and `sleep 100 & wait` is how they wait for a signal.

**Test.** `so_does_a_filter_that_a_signal_to_the_job_cuts_off` in [leftovers.rs](../../crates/cli/tests/launcher/leftovers.rs), and `a_signal_that_cuts_off_a_filter_fails_the_job` in [slurm.rs](../../tests/suite/launch/slurm.rs).
