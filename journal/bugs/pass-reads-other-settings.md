# A recovery read the next run's settings

Found by a model that wrote none of the code. Case: `recovery_reads_the_next_runs_settings`.

**How it showed.** The user edited a namelist for the next experiment, and a rank crashed. The job ended on 2180 for 1180, with status 0.

**Cause.** Only libraries, scripts and files that the model had named were compared between passes.

**Fix.** So is each file that a set-up opens for reading, and a file on standard input. The image has the list, since only the lost rank may have read one. See [the decision](../same-input.md).

**Test.** `a_recovery_is_refused_if_the_settings_that_its_set_up_reads_have_changed` and the next in [given.rs](../../tests/suite/recovery/given.rs).

**Cost.** Each pass reads up to 1 MiB of each such file once more, and an image grows by some 30 bytes for each.
