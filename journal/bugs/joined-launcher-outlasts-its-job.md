# The launcher of a node that has joined outlasts its job

Found by a model that wrote none of the code, restoring [tests that had been eased](../eased-tests.md).

**How it shows.** With the first form of the storm in `make hundred-faults`, each of four paused nodes lost one of its two processes. Their launchers still ran 7 to 9 minutes later, when the job had ended (measured).

**Cause.** A launcher gives up a stopped rank only if another has run on and ended. One that is killed while stopped shows nothing, since the whole job may be suspended.

**Fix.** A `shoal run` whose job has finished or was aborted leaves word of that in the join directory, with the processes that the job did without. A launcher that has only stopped ranks looks for it.
Other launchers leave no such word.

**Test.** `the_launcher_of_a_node_that_has_joined_and_is_stopped_ends_with_the_job` in [joining.rs](../../tests/suite/recovery/joining.rs).
