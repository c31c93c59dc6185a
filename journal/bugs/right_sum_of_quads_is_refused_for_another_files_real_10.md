# A right sum of `real(16)` was refused for a `real(10)` that MPI never saw

Found by a model that wrote none of the code, testing the fixes to Fortran and Python. It was a regression, never released.

**How it showed.** The job ended with "an operand may have another format of 16 bytes".

**Cause.** Any reduction marked its file with every kind that the file had. The sum of quads went through a dummy `type(*)`, which leaves no mark, so the program seemed to have only `real(10)`.

**Fix.** A reduction whose buffers are all declared as other numbers leaves no mark.

**Test.** `a_real_of_16_bytes_that_is_no_operand_casts_no_doubt`.

**Still open.** The sum is refused if the program does reduce a `real(10)` without C descriptors: `tests/known/generic_sum_of_quads_is_refused`. Marks are the whole program's, so to let it pass would also pass that `real(10)` as `MPI_REAL16`, which is a wrong answer. Marks for each call were not tried.
