# A fault inside a `print` hung the loop

Found by a model that wrote none of the code, testing the resilient loop. Case: `print_of_a_global_sum_hangs_the_loop`.

**How it showed.** Every survivor blocked in its next `print`.

**Cause.** The jump left the unit locked.

**Fix.** A thread tries each unit after a fault. If one stays locked for 8 s, the loop fails and says why. The statement cannot be ended, since nothing has its parameters.

**Test.** `a_fault_inside_a_fortran_statement_is_an_error_and_no_hang` in [mishaps.rs](../../tests/suite/recovery/mishaps.rs).

**Cost.** Such a job still does not recover.
