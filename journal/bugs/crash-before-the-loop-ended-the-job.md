# A crash in the first set-up ended the job

Found by a model that wrote none of the code. Case: `crash_before_the_loop_ends_the_job`.

**How it showed.** A rank was killed between `MPI_Init` and the loop, while the others waited in a barrier. The job had a spare, and ended with 137.

**Cause.** A program may name the loop and never enter it, so a fault was outlived only once some rank had entered.

**Fix.** Spares or a directory of checkpoints show that the job means to recover. It is then restartable from its first instruction, if its keeper took over before `main`. The keeper's [copy of the set-up's changes](../set-ups-and-their-files.md) makes that safe.

**Test.** `a_fault_before_the_jobs_first_protect_is_outlived` and `a_program_that_never_enters_the_loop_leaves_the_result_of_its_last_start`, in [set_aside.rs](../../tests/suite/recovery/set_aside.rs).

**Cost.** Such a job that never enters the loop runs again from its beginning. A set-up that always crashes is tried three times. With neither spares nor a directory, the job still ends.
