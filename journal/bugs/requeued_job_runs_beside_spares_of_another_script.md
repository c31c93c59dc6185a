# A job that is queued again runs beside nodes that joined by another script

**Found by** the developer of [the fix for `job.sbatch`](requeued_job_runs_twice_beside_its_spares.md).

**How it shows.** The joined spares take all ranks and go on, and the restarted job resumes too. Their common output had over 660 lines for 350 steps (measured).

**Cause.** Only `job.sbatch` leaves a joining job's id in the join directory, so the restarted script cancels no other.

**Still open.** A run may not end because its ticket is gone. Nor can its lock decide, since a frozen batch host holds that too. Join by `job.sbatch`.

**Test.** It is [mended](launches-that-mislead.md#a-joining-launch-lists-its-batch-job), and `tests/slurm/requeue.sh` holds it.
