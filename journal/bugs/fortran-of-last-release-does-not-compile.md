# Three programs that ran with 0.1.0 did not compile

Found by a model that wrote none of the code, testing Fortran. Case: `fortran_of_last_release_does_not_compile`.

**How it showed.** One passed on a dummy with `NO_ARG_CHECK`, one sent a type with bound procedures, and one used a module of its own that was compiled against 0.1.0.

**Cause.** gfortran makes no descriptor for the first two. The third had two different procedures called `MPI_Bcast`.

**Fix.** Such a file [gets the bindings that take addresses](buffer-passed-by-val-crashes.md), whose procedures are those of 0.1.0.

**Test.** `a_models_own_layer_may_pass_on_buffers_of_any_type` in [fortran.rs](../../tests/suite/interface/fortran.rs). Also the cell `object/mpif.h/recv` of the matrix.
