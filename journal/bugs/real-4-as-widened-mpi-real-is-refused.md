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

**A fetch was refused.** With `MPI_NO_OP`, `MPI_Get_accumulate` has no origin to narrow its target. Its result now does so too.

**Still open.** A guess can travel. The same tester had a rank with no cells lay out a file by `MPI_Type_size`. A `real(4)` buffer with a count of 0 now contradicts that guess too, but [a rank that passes none at all](../../tests/known/size_of_mpi_real_differs_between_ranks) still gets 8.

**An attempt that failed.** [The plug-in marked](../marking-narrow-buffers.patch) a file that gives `MPI_REAL` a `real(4)` buffer, and every rank then refused a wide guess. The case held. But `mpi_real_has_8_bytes_when_mpifort_widens_reals` failed: its program has such a call on a path that it does not take, asks for the size, and is right, as it was in ddb33aa3.
Seen from one rank, the two are the same. Only the other ranks know, and `MPI_Type_size` is local. Comparing them in `MPI_Finalize` would be late, and would refuse coupled programs that each mean their own size.

Later cases: `c_routine_sums_single_precision_as_doubles`, `type_size_misleads_single_precision_writers`.
