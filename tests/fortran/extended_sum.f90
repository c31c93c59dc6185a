! Sums a real(10) rightly without C descriptors, and then calls both_kinds.f90.
program extended_sum
  implicit none
  include 'mpif.h'
  real(10) :: extended = 1
  integer :: error
  call MPI_Init(error)
  call MPI_Allreduce(MPI_IN_PLACE, extended, 1, MPI_LONG_DOUBLE, MPI_SUM, MPI_COMM_WORLD, error)
  call check(extended == 2, 'the sum')
  call sum_through_a_layer
  call finish
end program
