# A spare moved the last run's output aside again

Found by a model that wrote none of the code. Cases: `spare_moves_the_last_run_aside_again`.

**How it showed.** A node was lost before the first commit, and the failed pass's few lines replaced the only copy of the last run.

**Cause.** Only the lost keeper knew what the set-up had done.

**Fix.** That list goes to the partner at the loop and at the first protect, and the keeper has a copy of each change before then.

**Test.** `a_fault_before_the_jobs_first_protect_is_outlived`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** Two messages for each rank and pass.
