# A stale run won over a later one, or barred it

Cases: `stale_run_wins_over_its_finished_successor`, `woken_node_revives_a_finished_run`, `refused_job_makes_the_first_unresumable`.

**Found by** a model that wrote none of the code.

**How it showed.** The next job went back to a frozen job's checkpoint and removed the latest, or was refused for "2 runs".

**Cause.** Only unfinished runs outdated others, and only by their lineage. A rescue took a missing folder for an emptied disk.

**Fix.** Any run outdates its lineage and its own earlier checkpoints. A job that resumes removes no finished run that it does not descend from. A hidden file lists removed runs, and no rescue makes those again.

**Test.** `a_run_that_was_held_never_wins_over_its_finished_successor` in [resuming.rs](../../tests/suite/recovery/resuming.rs), `keepers_that_wake_after_their_run_was_removed_do_not_bring_it_back` and `a_job_that_was_refused_does_not_keep_the_first_from_resuming`.

**Cost.** 17 bytes for each job.
