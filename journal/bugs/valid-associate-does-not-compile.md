# Valid programs with `associate` did not compile

Found by a model that wrote none of the code, testing Fortran. Case: `valid_associate_does_not_compile`.

**How it showed.** A call of the model's own `mpi_global_sum(salt)` was refused.

**Cause.** Any name that starts with `mpi_` was taken for a call without an interface.

**Fix.** Only the buffers of MPI's own procedures are judged by [the plug-in](../fortran-buffers.md#the-plug-in).

**Test.** `nor_without_an_interface_does_an_associate_name_that_may_have_gaps` in [fortran.rs](../../tests/suite/interface/fortran.rs). Also `valid_calls_that_look_like_refused_ones_work` in [fortran.rs](../../tests/suite/interface/fortran.rs).
