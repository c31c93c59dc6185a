# A job that was asked to resume started afresh over an earlier one's work

Cases: `warned_job_counts_as_finished`, `failed_job_counts_as_finished`, `resume_without_a_directory_starts_afresh`.

**Found by** a model that wrote none of the code.

**How it showed.** The next job of a chain printed one line or none, emptied the series, and removed the checkpoint.

**Cause.** Finding nothing meant starting afresh. A job that had stopped at SIGUSR1, or had failed in its filter, counted as finished. Without a directory nothing read `SHOAL_RESUME`.

**Fix.** It fails if the directory is unset, or has a finished run, another user's, or one that has lost its checkpoints. Any warning signal leaves a run unfinished. Taking a finished run under `on` was rejected: the next forecast would go on from the last one's end, with status 0.

**Test.** `a_finished_job_is_resumed_only_by_name` in [resuming.rs](../../tests/suite/recovery/resuming.rs), and the three after it.

**Cost.** A script that always sets `on` needs a new directory for each run. A mistyped directory has [a page of its own](mistyped-directory-starts-afresh.md).
