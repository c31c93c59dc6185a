! A library for unallocated.f90.
subroutine add_up(x) bind(c)
  include 'mpif.h'
  real(8) :: x
  integer :: error
  call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
end subroutine
