# `real(10)` was summed as quadruple if it came through a dummy `type(*)`

Found by a model that wrote none of the code, testing the fixes to Fortran and Python.

**How it showed.** A sum with the datatype of `MPI_Type_match_size` gave Infinity and NaN, with success.

**Cause.** The file with the reduction named no kind, and the file with the reals had no reduction. So neither got a mark.

**Fix.** The plug-in also marks a file that has `real(10)` and calls `MPI_Type_match_size`. Once that call has given a quadruple datatype, an operand that shows no kind is refused with one.

**Cost.** That refuses a true `real(16)` in such a program too. `MPI_Type_create_f90_real` in place of that call avoids it.

**Test.** `so_they_are_through_a_routine_that_takes_any_type`.

**Still open.** Without the plug-in, or if the file with the reals makes neither call, [nothing records the kind](wrong_format_of_16_bytes_goes_unseen.md).
