# A Fortran library that was linked without MPI and hid its symbols had `MPI_IN_PLACE` taken for data

Case: `unlinked_library_hides_in_place`.

**How it showed.** An allreduce in place succeeded with 0, in a library that left its MPI calls for the program to supply and had a version script or `-Bsymbolic`.

**Cause.** The library had its own copy of the common block, and no file of Shoal's took part in its link to report the address.

**Fix.** When an argument first lies in some library, [that library is examined](../../crates/mpi/fortran/src/unlinked.rs). The addresses come from its exported symbols, or else from
the full table in its file. If it calls MPI and has neither, passing one of its zeroed variables ends the job with the remedy.
Module variables would have mended `use mpi` and `use mpi_f08`, but not `mpif.h`.

**Test.** `a_private_mpi_in_place_is_found_in_a_library_that_was_linked_without_mpi` and `if_its_symbols_are_stripped_too_the_job_ends_with_the_remedy` in
[fortran.rs](../../tests/suite/interface/fortran.rs). Without the fix, the library of each gets 0.

**Cost.** The loader is asked about each buffer and status of a Fortran call. An allreduce on `MPI_COMM_SELF` with two static buffers took 316 ns instead of 287 (measured twice, the best of 20 each). Before glibc 2.35 that takes the loader's lock.
A library that is hidden, stripped and linked without MPI can no longer pass its static variables, even if it uses no sentinel.
A stripped library that makes no MPI call itself, but hands its hidden `MPI_IN_PLACE` to one that does, needed [a fix of its own](fortran-handed-on.md).

**Attacked.** A second reader made `MPI_IN_PLACE` and `MPI_BOTTOM` variables of the modules, so that last case is left only for `mpif.h`.
`the_modules_give_not_even_a_stripped_library_that_calls_no_mpi_a_private_mpi_in_place` holds it; such a library got 0 before. It costs two more comparisons for each buffer, not measured. A library must be compiled again to gain.

A third reader found that the modules still gave such a library its own `MPI_STATUSES_IGNORE` and `MPI_UNWEIGHTED`, beyond which a call would write. [The later fix](fortran-handed-on.md) refuses those,
and has replaced the refusal of static buffers that is described above.
