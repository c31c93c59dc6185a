# With `mpi_f08`, a right sum of an allocatable `real(16)` ended the job

Found by a model that wrote none of the code. It was a regression, never released.

**How it showed.** The program summed an allocatable `real(16)` by the datatype of `MPI_Type_match_size`. The file also had a `real(10)` that MPI never saw. The job ended with "an operand may have another format of 16 bytes".

**Cause.** The program was marked with every kind that the file had, and for calling `MPI_Type_match_size` beside a `real(10)`. Either put the datatype in doubt.

**Fix.** The operands' [declared kinds](allocatable_extended_reals_are_summed_as_quads.md) decide. The second mark counts only if some operand has none.

**Test.** `a_reduction_is_judged_by_the_kinds_that_its_own_file_gives_that_procedure`. Before the fix, its program's matched sum of `real(16)` was refused.

**Cost.** None beyond that fix's.
