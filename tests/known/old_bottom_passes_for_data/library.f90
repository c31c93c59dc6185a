! As it was compiled when the MPI_BOTTOM of mpif.h was no pointer. It copies y to where the datatype points.
subroutine fetch(absolute, y)
  use mpi, only: MPI_DOUBLE_PRECISION, MPI_COMM_SELF
  real(8) :: y
  integer :: MPI_BOTTOM, absolute, error
  common /mpi_fortran_bottom/ MPI_BOTTOM
#ifdef HANDS_ON
  call gather(MPI_BOTTOM, absolute, y)
#else
  call MPI_Alltoallw(y, [1], [0], [MPI_DOUBLE_PRECISION], MPI_BOTTOM, [1], [0], [absolute], MPI_COMM_SELF, error)
#endif
end subroutine
