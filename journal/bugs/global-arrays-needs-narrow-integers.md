# Global Arrays built only with `ENABLE_I8=OFF`

Found by building it. 8e622f71 has it too.

**How it showed.** With its default of `-fdefault-integer-8`, its tests did not compile, since `mpif.h` refuses that flag.

**Cause.** A call would read and write half of each integer, as it does with MPICH. But these programs only start and end MPI.

**Fix.** If a file does not compile under that flag, the plug-in tries [an `mpif.h`](../../crates/mpi/fortran/generate/header.rs) whose `MPI_Init`, `MPI_Init_thread` and `MPI_Finalize` take wide integers.
The file gets it if it names no other procedure but the clocks, and defines no module that could hand the constants on.

**Test.** `with_wide_integers_mpifort_lets_a_file_start_and_end_mpi_and_no_more`.
