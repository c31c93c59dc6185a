# Half-written checkpoints of dead jobs stay for good, and fill the disk

Found by a model that wrote none of the code. It is open, and [its test](../../tests/known/dead_jobs_half_written_checkpoints_fill_the_disk) is expected to fail. No fix has been tried.

**Kind:** a later job cannot save anything.

**Promise:** P119 and P122. docs/recovery.md: "Leave room for three checkpoints."

**What happens:** three starts of a job each lose a rank while their first checkpoint is written, as one that runs out of memory there would. The fourth start is healthy, on a disk with room for three. It says that those folders are "ignored", and its own write fails with ENOSPC. They are still there after it has succeeded: 3 runs of 3.

**Control:** after only one such crash, the checkpoint is saved.

**Cause** (read): `Run::tidy` and `Run::remove` in crates/checkpoint/src/run.rs reach another job's folder only by way of an origin, and only once a checkpoint has been saved.

**Suggested fix:** as a job begins, remove the checkpoints without a mark from each folder that has a record and is not in use.

**Last release:** the fourth job fails outright, so the case is not staged there.
