# The checkpoint was removed though the last output was lost

Found by a model that wrote none of the code, testing the resilient loop.

**How it showed.** The disk filled up after the last commit. The series had 20 records of 25, the status was 0, and no checkpoint was left.

**Cause.** Only a commit wrote out and synced the open files.

**Fix.** The end of a pass does so too.

**Test.** `the_loop_fails_and_keeps_its_checkpoint_if_output_is_lost_after_the_last_commit` in [streams.rs](../../tests/suite/recovery/streams.rs).

**Cost.** One more sync of each open file.
