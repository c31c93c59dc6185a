subroutine add_up(x, error)
  include 'mpif.h'
  real(8) :: x
  integer :: error
#ifdef FORGETS
  real(8), allocatable :: forgotten(:)
  call MPI_Allreduce(forgotten, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
#else
  call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
#endif
end subroutine
