# A profiler in a static library did not see Fortran's calls

Found by a model that wrote none of the code, testing Fortran. Case: `static_profiler_misses_fortran_calls`.

**How it showed.** Its `mpi_allreduce_` was never called.

**Cause.** The program referred only to `mpi_allreduce_ts_`, so the linker left it in the archive.

**Fix.** A reference to the plain name is added to the assembly by [the plug-in](../fortran-buffers.md#the-plug-in). With `-flto` the linker reads that too late, so name the object file.

**Test.** `so_does_one_in_a_static_library` in [fortran.rs](../../tests/suite/interface/fortran.rs).
