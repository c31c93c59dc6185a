# A wrapper that tried again with other arguments held a finished job

**Found by** a model that wrote none of the code, testing the fixes of launchers and checkpoints.

**How it showed.** `./model || until ./model --restart; do sleep 1; done` never ended after a pause.

**Cause.** Only repeats of the rank's first command line were counted.

**Fix.** Repeats of any one command line count.

**Test.** `nor_does_one_that_tries_again_with_other_arguments` in [wrappers.rs](../../tests/suite/launch/wrappers.rs) fails without the fix.

**Cost.** None. A wrapper that never ends, and never repeats a command, still holds its job.
