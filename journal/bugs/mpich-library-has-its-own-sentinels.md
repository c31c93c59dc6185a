# Under MPICH's ABI, a Fortran library's `MPI_IN_PLACE` was summed as data

Cases: `mpich_library_with_its_own_in_place_sums_zeroes`.

**Found by** a model that wrote none of the code, testing MPICH's ABI.

**How it showed.** An allreduce in place gave 0 for 6, in a library that was linked with `-Bsymbolic`.

**Cause.** Such a library uses its own copy of the common block, and the adapter knew one address.

**Fix.** It knows the blocks of every loaded object, and looks again when the loader's counts have changed.

**Test.** `a_library_may_have_sentinels_of_its_own`.

**Cost.** Each Fortran call that can take a sentinel asks the loader for those counts, under its lock. Not timed.
