# Python's `wait` ended the job on a full disk

Found as a lead by a model that wrote none of the code, testing checkpoints. It was a regression.

**How it showed.** With the checkpoints' disk full, `shoal_checkpoint.wait()` raised `MPI_ERR_IO`, which failed the loop.

**Cause.** A model must let exceptions pass, but the manual says that this code never ends the job.

**Fix.** `wait` returns `False` for it, and `True` otherwise.

**Test.** `a_failed_write_to_disk_raises_nothing_in_python`.
