# Under `-fdefault-integer-8`, `MPIX_Comm_iagree` left each rank its own flag

Found by a model that wrote none of the code, testing the fixes to Fortran and Python. It was a regression, never released.

**How it showed.** With `mpif.h`, ranks that voted 1 and 0 got 1 and 0, with success.

**Cause.** The form for wide integers passed a narrow copy of the flag, which was gone when the request completed.

**Fix.** A call that makes a request and gives a number has no such form, so the file does not compile, as in the last release. This call is the only one. `MPI_Comm_idup` and `MPIX_Comm_ishrink` store their handle at once.

**Test.** `with_wide_integers_mpif_h_has_the_calls_whose_integers_are_scalars`.
