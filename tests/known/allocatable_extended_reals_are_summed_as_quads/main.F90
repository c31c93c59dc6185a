! The variable `total` is never given to MPI.
program main
  use mpi_f08
  implicit none
#ifdef FIXED
  real(10) :: x(2)
#else
  real(10), allocatable :: x(:)
#endif
  real(16) :: total
  call MPI_Init()
  x = [1, 2]
  call MPI_Allreduce(MPI_IN_PLACE, x, 2, MPI_REAL16, MPI_SUM, MPI_COMM_WORLD)
  total = sum(x)
  if (total == 6) print '(a)', 'right'
  if (total /= 6) print *, 'wrong', x
  call MPI_Finalize()
end
