# A right sum of `real(16)` was refused for a `real(10)` that MPI never saw

Found by a model that wrote none of the code, testing the fixes to Fortran and Python. It was a regression, never released.

**How it showed.** The job ended with "an operand may have another format of 16 bytes".

**Cause.** Any reduction marked its file with every kind that the file had. The sum of quads went through a dummy `type(*)`, which leaves no mark, so the program seemed to have only `real(10)`.

**Fix.** A reduction whose buffers are all declared as other numbers leaves no mark.

**Test.** `a_real_of_16_bytes_that_is_no_operand_casts_no_doubt`.

**Second fix.** The sum was still refused if any file reduced a `real(10)` without C descriptors. [Stubs](allocatable_extended_reals_are_summed_as_quads.md) have replaced the marks of the whole program.
The test is `nor_does_one_that_another_file_reduces`, whose program was refused before.

**Still open.** A dummy `type(*)` is taken to have a kind that its own file has, so a right sum of another [is refused](../../tests/known/untyped_quads_beside_extended_reals_are_refused).
Its descriptor [equals that of a wrong call](wrong_format_of_16_bytes_goes_unseen.md), and an error is better than a wrong sum. [The manual](../../docs/fortran.md#reals-of-16-bytes) lists the two like cases.
