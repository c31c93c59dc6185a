# The `MPI_IN_PLACE` of a stripped library that hides its symbols and is linked without MPI is refused

It is the price of [an earlier fix](fortran-handed-on.md), whose author found it. It is open, and [its test](../../tests/known/hidden_in_place_is_refused) is expected to fail. It fails at 8e622f71 too.

**Cause.** With `mpif.h`, the library has its own copy of a pointer, which is null, and nothing says where.

**Why it stays.** No library can tell it from a send buffer that was never allocated. These two bodies give the same shared library, byte for byte,
with gfortran 12.2 and `-O2 -flto -s -Wl,--version-script=exports,--build-id=none`:

    call global_sum(MPI_IN_PLACE, x)

    real(8), allocatable, save :: y
    call global_sum(y, x)

To run the first would give the second a wrong sum with success. That was built and then deleted. The earlier file records it, and the attempts with `external`, a Cray pointer and `DATA`.
