# The launcher killed a job for a short pause

Case: `short_pause_kills_job`.

**How it showed.** Once any rank had ended, a pause of all the others for half a second made `shoal run` kill them: "only stopped ranks are left".

**Cause.** "No rank runs, and one has ended at some time" was taken for "the job has finished without its stopped ranks".

**Fix.** The [roster](../../crates/cli/src/launch/rank_table.rs) judges each stopped rank by itself. It is given up only if all of these hold:

- Another rank has ended *since* it stopped. That one was running, and was neither an idle spare nor left out.
- It has not finalized. After that nobody waits for it, and it may be writing the result.
- It has been stopped for 8 s, by a clock that stands still while the job or the launcher is suspended.

Ranks are killed only when none runs and every stopped one is given up. Before start-up is over, which for a program that is not Shoal's is always,
any earlier end will do: there the launcher is the only failure detector. A rank that `--fault` has paused, with no `resume` to come, is given up at once.

A keeper learns from the kernel which process sends `init` on a rank's PMI socket. So the same rule holds for a program under a wrapper, whose stop no `wait` reports.

**Test.** The roster's unit tests, and in [shoal_run.rs](../../tests/suite/launch/shoal_run.rs) `a_job_that_has_recovered_outlives_a_pause_of_all_its_ranks`, the same on
two machines, a pause after `MPI_Finalize`, and a stopped rank under a wrapper.

**Cost.** A rank that stays stopped after it has finalized, or that stops after the last other rank has ended, is waited for until somebody wakes or kills it.
A keeper reads one file of `/proc` every 2 s for each wrapped rank. The time was not measured.

**Attacked.** A second reader read the rule, and found no way in which it kills a rank that the job waits for. The launcher also waits, as it did before, on a machine all of whose ranks are stopped.
In these waits no live rank hangs, and SIGTERM ends them.
A third took six conditions out of the rule, one at a time. Each failed one or two of the roster's five unit tests, and each of those failed at least once.
