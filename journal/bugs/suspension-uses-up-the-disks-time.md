# A suspension used up the disk's time

Cases: `suspension_in_a_checkpoint_sync_ends_the_job`.

**Found by** a model that wrote none of the code.

**How it showed.** A job that was suspended in a sync failed as it woke.

**Cause.** The wait went by the clock.

**Fix.** It adds up its turns, as does a keeper's. The wait for new spares still goes by the clock.

**Test.** `a_suspension_uses_none_of_the_time_that_a_disk_has` in [saving.rs](../../tests/suite/recovery/saving.rs).

**Cost.** None.
