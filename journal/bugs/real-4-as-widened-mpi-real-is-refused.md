# `real(4)` as `MPI_REAL` ended a model built with `-fdefault-real-8`

Cases: `single_precision_as_mpi_real_ends_a_model`, `widened_mpi_real_is_no_handle_in_c`.

**Found by** a model that wrote none of the code, testing ocean models.

**How it showed.** FESOM2 ended at its first such call. And `MPI_Type_f2c(MPI_REAL)` gave no datatype.

**Cause.** Under the flag `MPI_REAL` is a handle of its own, which only Fortran resolved, and always to 8 bytes.

**Fix.** A buffer of `real(4)` [narrows it](../../crates/mpi/fortran/src/default_real.rs). A call without a buffer must guess, and takes what the process's buffers have shown, or else 8.
[An earlier design](probe-counts-wide-reals-twice.md) guessed too, and was wrong in silence. Now a guess and a buffer of the other size, in either order, end the job. C asks the Fortran bindings, and is such a call.
A flag that keeps 4 bytes was the other option, but FESOM2 must run unchanged.

**Test.** `a_buffer_of_real_4_narrows_mpi_real_unless_a_call_without_a_buffer_has_guessed_otherwise`. FESOM2 itself was not built again; we read its uses, which are all of the predefined datatype with a buffer.

**A wrong answer that we caused.** At first C got the same guess. A second tester handed `real(4)` and `MPI_REAL` to a routine in C, which summed them as doubles, and no Fortran buffer ever contradicted that.
So C now gets a size only once a buffer has shown one, or if no file under the flag declares `real(4)`. The plug-in marks each file that does.

**Cost.** Under `-fdefault-real-8` every file is parsed once more, and one with `real(4)` is not optimised at link time. Derived datatypes of `MPI_REAL` are still wide, and refuse `real(4)`.
A program that has shown one size in Fortran's calls, and means the other only in C, is not caught.

**A guess can travel.** The same tester had a rank with no cells lay out a file by `MPI_Type_size`. A `real(4)` buffer with a count of 0 contradicts that guess too, but a rank that passed none at all still got 8: `size_of_mpi_real_differs_between_ranks`.
So the plug-in now marks a file that gives `MPI_REAL` a `real(4)` buffer, and that counts on every rank as such an empty call does. The test's use `s` holds it.
That also refuses a program which never makes that call, and asks for the size before it has passed a wide buffer.

**A fetch was refused.** With `MPI_NO_OP`, `MPI_Get_accumulate` has no origin to narrow its target. Its result now does so too.

**Still open.** The plug-in cannot see [a datatype in a variable](../../tests/known/mpi_real_in_a_variable_has_two_sizes). Comparing the ranks in `MPI_Finalize` would, but too late, and it would refuse coupled programs that each mean their own size.

Later cases: `c_routine_sums_single_precision_as_doubles`, `type_size_misleads_single_precision_writers`.
