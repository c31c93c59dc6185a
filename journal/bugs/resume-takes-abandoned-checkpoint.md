# A job resumed from a checkpoint that a recovery had abandoned

Found by a model that wrote none of the code, testing the resilient loop. Case: `resume_takes_abandoned_checkpoint`.

**How it showed.** The model had cut its output back to checkpoint 1. The next job took checkpoint 2, and left a hole.

**Cause.** A recovery dropped later images only from memory.

**Fix.** Before the program runs again, rank 0 makes and syncs a file that withdraws the checkpoint. Marking only after the next commit was rejected: with rare commits it would lose a whole interval.

**Test.** `a_checkpoint_that_a_recovery_has_gone_back_beyond_is_never_resumed` in [checkpoints.rs](../../tests/suite/recovery/checkpoints.rs).

**Cost.** Such a recovery waits for the disk, and fails if that does while the checkpoint may be whole.
