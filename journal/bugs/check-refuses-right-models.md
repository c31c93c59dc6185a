# The check refused three right models

Found by a model that wrote none of the code. Cases: the three that begin `check_refuses`.

**How it showed.** After one crash, each was told that it had forgotten state.

**Cause.** Commits at different steps were paired by the count of commits. A monitor's `MPI_Allreduce` was taken for the step's. And a halo that only the set-up fills counted like any cell.

**Fix.** Commits pair only if no counter has changed more or less often. A look from another place in the program counts only if it agrees. The set-up's cells are put back before the comparison.

**Test.** `commits_at_different_steps_are_not_compared_though_their_count_is_the_same`, `a_monitor_is_not_taken_for_forgotten_state` and `cells_that_only_the_set_up_has_written_are_no_forgotten_state` in [proof.rs](../../tests/suite/recovery/proof.rs).

**Cost.** Each look walks the stack. A model with such halos is started once more in each recovery, and that pass holds a copy of those fields.
