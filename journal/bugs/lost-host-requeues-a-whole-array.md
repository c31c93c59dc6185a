# job.sbatch queued a whole array again

Cases: `lost_host_requeues_the_whole_job_array`.

**Found by** a model that wrote none of the code.

**How it showed.** A member that had COMPLETED started from step 0.

**Cause.** One member has the array's own id.

**Fix.** The watchers name the member. A job that is queued again after it has finished is refused, with nothing lost. A mark for it to do nothing was rejected, since a pre-empted script can end with 0 too.

**Test.** `a_member_of_an_array_that_loses_its_host_is_queued_again_alone` in [slurm.rs](../../tests/suite/launch/slurm.rs).

**Cost.** None.
