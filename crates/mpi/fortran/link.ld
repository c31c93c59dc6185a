/* This is what -lmpi_fortran finds. The object tells the library where the program has MPI_IN_PLACE and the like. */
INPUT(mpi_fortran_blocks.o libmpi_fortran.so.1)
/* With -static-libgfortran this brings in the function by which an abort saves output. Otherwise it does nothing.
 * It names that function's twin, so that the object's own reference stays weak. */
EXTERN(_gfortran_flush_i8)
