# A wait succeeded for a commit that had skipped the disk

Found by a model that wrote none of the code, testing the resilient loop. Case: `wait_confirms_commit_that_skipped_disk`.

**How it showed.** The next job resumed from the commit before.

**Cause.** Removing old folders counted as a busy disk, and a commit that met one was forgotten.

**Fix.** Tidying no longer counts, and a commit that was due is owed until it or a later one is written. The wait writes it.

**Test.** `a_wait_returns_with_the_last_commit_on_disk` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** A wait lasts until the mark is made and older folders are gone.
