# A frozen node held its launcher after the job had ended

**Found by** `make status-rule`, in the times of its first whole run.

**How it showed.** Under `--respawn`, a job that had finished without a stopped node took 51 s where 11 were usual. That grows with `SHOAL_OUTAGE_DEADLINE`.
Under `--machines`, the launcher of a machine whose ranks were all stopped waited until they woke.

**Cause.** The first launcher killed the stopped ranks, and went on announcing that to machines that did not exist. The second took its ranks for suspended with the job, since none of its own had run on.

**Fix.** A launcher announces such a kill only once if the job has finished, and waits for no answer if the job has no other launcher. A machine whose ranks have run to their end tells the others.

**Test.** `a_launcher_does_not_wait_for_a_frozen_node_that_the_job_has_ended_without` in [exit_status.rs](../../tests/suite/launch/exit_status.rs) fails without the fix. The rule's test now also freezes ranks for good.

**A first version** also killed a machine that was paused for 20 s inside `MPI_Finalize`, before it had written the result. Such a machine is waited for, as before: `a_machine_that_is_paused_in_mpi_finalize_may_still_write_the_result`.
