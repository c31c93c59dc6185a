# A disk that came back old lost its only checkpoint

Cases: `old_checkpoint_disk_loses_its_only_checkpoint`.

**Found by** a model that wrote none of the code.

**How it showed.** A recovery removed what the snapshot had, the rescue wrote nothing, and the next job started from 0.

**Cause.** The ledger was believed without a look at the disk.

**Fix.** Tidying, rescues and syncs first look whether the saved checkpoint is there.

**Test.** `a_disk_that_comes_back_without_the_saved_checkpoint_gets_it_again` in [saving.rs](../../tests/suite/recovery/saving.rs).

**Cost.** One `stat` for each.
