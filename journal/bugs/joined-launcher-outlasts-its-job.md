# The launcher of a node that has joined outlasts its job

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it shows.** With the first form of the storm in `make hundred-faults`, each of four paused nodes lost one of its two processes. Their launchers still ran 7 to 9 minutes later, when the job had ended (measured).

**Cause.** A launcher gives up a stopped rank only if another has run on and ended. One that is killed while stopped shows nothing, since the whole job may be suspended.

**Still open.** No fix was tried. The launcher has no connection to the job's, and needs word of the end, such as a mark in the join directory.

**Test.** [joined_launcher_outlasts_its_job](../../tests/known/joined_launcher_outlasts_its_job/README.md) is expected to fail.
