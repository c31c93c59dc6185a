# A wrapper finds the checkpoint directory not empty

**Found by** a model that wrote none of the code, testing the fixes of launchers and checkpoints.

**How it showed.** `rmdir` of that directory in a wrapper failed a good job. With 8e622f71 it worked.

**Cause.** [The launcher keeps the last checkpoint](job-fails-after-removing-its-checkpoint.md) until the job's output is written.

**Fix.** None, since losing the result and the checkpoint was worse. The changelog has the step.

**Since then** [the last checkpoint always stays](../last-checkpoint.md), so this is no longer a bug.

**Cost.** None.
