# A commit did not write out a reopened standard output

Case: `commit_leaves_reopened_stdout_in_its_buffer`. Found by a model that wrote none of the code, testing files in the resilient loop.

**How it showed.** Rank 0 sent `stdout` to its series with `freopen`, and crashed after two commits. Their 20 steps were zero bytes, and the status was 0.

**Cause.** A commit skipped descriptors 0 to 2.

**Fix.** If they are regular files, it treats them like any other.

**Test.** In [streams.rs](../../tests/suite/recovery/streams.rs), seen to fail without the fix: `a_commit_writes_out_a_reopened_standard_output`.

**Cost.** A log that a wrapper or a launcher gives a rank as a regular file cannot be told from a result. Each commit syncs it, and ends the job if it cannot be written.
