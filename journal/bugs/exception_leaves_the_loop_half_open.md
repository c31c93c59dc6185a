# A C++ exception left the resilient loop half open

Found by a model that wrote none of the code, testing the resilient loop. Case: `exception_leaves_the_loop_half_open`.

**How it showed.** Two processes finalized as rank 1 with status 0, or a later fault jumped into a frame that was gone.

**Cause.** The exception passed through the loop with no vote and no clean-up.

**Fix.** A pass that is unwound ends the job, with a line that says so. The guard is `contain`, which exists only for x86-64.

**Test.** `a_pass_that_is_unwound_ends_the_job_in_spite_of_its_spares` in [rollback.rs](../../tests/suite/recovery/rollback.rs).

**Cost.** A program that leaves the loop by an exception on all ranks must catch that inside the pass.
