! A library for tests/programs/plugins.c. Its sums have no input, and would be as expected if they were made in place.
subroutine add_up(x) bind(c)
  include 'mpif.h'
  real(8) :: x
  real(8), allocatable :: forgotten(:)
  integer :: error, round
  do round = 1, 2
    call MPI_Allreduce(forgotten, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
  end do
end subroutine
