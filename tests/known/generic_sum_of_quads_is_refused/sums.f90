! Both sums have the right datatype.
program sums
  implicit none
  include 'mpif.h'
  real(10) :: extended = 1
  logical, external :: sums_quads
  integer :: error
  call MPI_Init(error)
  call MPI_Allreduce(MPI_IN_PLACE, extended, 1, MPI_LONG_DOUBLE, MPI_SUM, MPI_COMM_WORLD, error)
  print '(a)', merge('right', 'wrong', extended == 2 .and. sums_quads())
  call MPI_Finalize(error)
end program
