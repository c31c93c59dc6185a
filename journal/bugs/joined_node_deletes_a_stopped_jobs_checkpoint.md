# A joined node's launcher deleted the checkpoint of a job that was asked to end

**Found by** a model that wrote none of the code, testing the fixes of launchers and checkpoints.

**How it showed.** Only the first launcher got SIGTERM. If the joined rank finalized last, the checkpoint was gone.

**Cause.** Only the last rank's launcher decided.

**Fix.** [Any rank's launcher can now keep it](resume_deletes_a_killed_launchers_checkpoint.md).

**Test.** [The trial](../../tests/trials/joined_node_deletes_a_stopped_jobs_checkpoint) tries ten jobs. CI has the test of that other fix.

**Cost.** None.
