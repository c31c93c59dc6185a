# Spares alone ignored the disk's checkpoint

Found by a model that wrote none of the code, testing the resilient loop. Case: `spares_ignore_the_disks_checkpoint`.

**How it showed.** Two crashes in a row failed a job of two ranks.

**Cause.** Only the old ranks knew the folder's name.

**Fix.** It is the job's id, which every process has.

**Test.** `spares_alone_go_on_from_the_disk` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** None known.
