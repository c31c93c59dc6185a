# Under Hydra, an early abort now and then gave status 9

It has no case. It made `a_job_in_which_nobody_finalizes_fails` fail now and then.

**How it showed.** A rank exited right after `MPI_Init`. With 12 such jobs at once on three cores, Hydra reported "BAD TERMINATION" and status 9 in 11 runs of 360.

**Cause.** Slower ranks heard of the abort while start-up still held their connection to the launcher. They exited without telling Hydra, which took that for a crash if it had
not yet heard from the first rank.

**Fix.** Such a rank waits up to 2 s for Hydra to end it, as do those that have told it.

**Test.** `under_hydra_ranks_that_hear_of_an_abort_in_start_up_leave_the_job_its_status`, which holds three ranks in start-up. Under the same load, 600 runs of 600 then gave the right status.

**Cost.** None, unless no rank can tell Hydra. The job then ends 2 s later.
