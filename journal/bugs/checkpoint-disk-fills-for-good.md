# A disk with room for three checkpoints filled for good

Cases: `warning_signal_fills_the_checkpoint_disk_for_good`, `short_jobs_fill_the_checkpoint_disk_for_good`.

**Found by** a model that wrote none of the code.

**How it showed.** Every later write failed, in that job or in all later ones.

**Cause.** Old checkpoints went only after a write that succeeded. The ledger knew nothing of rescues, and a job that had saved nothing left its origin's ancestors.

**Fix.** A failed write clears all below it but the latest whole one, and a sync tries twice. Ancestors go once the origin has been read.

**Test.** `a_write_that_fails_clears_away_what_a_rescue_has_outdated` in [saving.rs](../../tests/suite/recovery/saving.rs), and `a_job_that_saves_nothing_still_removes_what_its_origin_has_outdated` in [resuming.rs](../../tests/suite/recovery/resuming.rs).

**Cost.** None.
