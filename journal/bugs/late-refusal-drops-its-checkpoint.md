# A recovery that was refused late lost the checkpoint from which it had started

Found by a model that wrote none of the code. Case: `refused_recovery_drops_the_confirmed_checkpoint`.

**How it showed.** A rank crashed just after checkpoint 10. The check was put off until 11, and refused the model. The next job started from checkpoint 1.

**Cause.** Confirming 11 freed 10, which had not been due for the disk. The refusal then withdrew 11.

**Fix.** Such a checkpoint stays in memory for as long as its recovery is in doubt. A refusal makes it the confirmed one, so the keepers save it. To write it at once would make a recovery wait for the disk.

**Test.** `a_late_refusal_saves_the_checkpoint_from_which_the_recovery_started` in [proof.rs](../../tests/suite/recovery/proof.rs).

**Cost.** Two more images on each rank during that time, in a job that has a disk.
