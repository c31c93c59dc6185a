# A resume through a symbolic link erased the archive

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** An operator linked an archived `run-*` into the directory, and resumed. The archive was then empty.

**Cause.** Outdated checkpoints were removed by paths that led through the link.

**Fix.** Only the link is removed.

**Test.** `a_job_that_resumes_through_a_link_leaves_the_archive_whole`, in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** None.
