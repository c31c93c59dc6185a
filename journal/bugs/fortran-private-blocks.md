# A Fortran library with a private `MPI_IN_PLACE` had it taken for data

Case: `gold_library_hides_in_place`.

**How it showed.** In a library that gold had linked with a version script, an allreduce in place succeeded with 0.

**Cause.** Gold gives a library its own copy of each common block, and the script hid it, so `libmpi_fortran` could not know its address.

**Fix.** `libmpi_fortran.so` is now a linker script, which adds a [small object](../../crates/mpi/fortran/blocks.c) to every link. That object
sees the same blocks as the Fortran beside it, and its constructor reports their addresses. A library with private blocks is kept loaded, so that no
data comes to lie there. `mpifort` no longer overrides `-fuse-ld`, which was the earlier remedy.

**Test.** `a_private_mpi_in_place_is_known_in_a_library_that_was_linked_without_mpifort` in [fortran.rs](../../tests/suite/interface/fortran.rs) fails without the fix,
and now so does `mpifort_gives_no_library_a_private_mpi_in_place`. By hand, gold and ld.bfd both gave the right sum with `RTLD_DEEPBIND`, `-flto`,
`--gc-sections`, `--as-needed`, a repeated `-lmpi_fortran`, and in an executable with a version script. lld and mold were not tried.

**Cost.** The library's name is now `libmpi_fortran.so.1`, so Fortran programs must be linked again; the loader refuses to start an old one.
One more load for each sentinel that an argument is compared with, not measured.

A library that is linked without `-lmpi_fortran` has [a fix of its own](fortran-unlinked-library.md).

**Attacked.** A second reader linked hidden libraries with ld.bfd and gold: stripped, by the script's full path, with `-mcmodel=large` and `-nostartfiles`, and with gold's `--icf=all`. All had the right sum.
One that gold linked with `libmpi_fortran.so.1` itself got 0, since that skips the small object. The other fix mends that too.
