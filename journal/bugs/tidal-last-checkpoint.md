# The tidal example removed its only checkpoint before its result was out

Case: `tidal_deletes_checkpoint_before_result`.

**How it showed.** Rank 0 was killed after the last vote. There was no digest and no checkpoint.

**Cause.** The result was printed after the loop of legs, whose last vote removes the checkpoint. Also, a new directory's entry in its parent
was never synced, so a loss of power could take all checkpoints with it.

**Fix.** Rank 0 prints and flushes inside the last leg, so losing it repeats the leg. It syncs the parent with each checkpoint.

**Test.** `the_result_is_out_before_the_last_checkpoint_goes_and_a_new_directory_is_synced` in [tidal_model.rs](../../tests/suite/collectives/tidal_model.rs).

**Cost.** The summary may come twice. One more `fsync` on one rank for each checkpoint, not measured.

**Attacked.** A second reader read the change and reran the case, and found nothing.
