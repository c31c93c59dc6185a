! Sums each kind of 16 bytes rightly, through any_sum.f90.
subroutine sum_through_a_layer
  use any_sum
  use mpi, only: MPI_LONG_DOUBLE, MPI_REAL16
  implicit none
  real(10) :: extended(1) = 1
  real(16) :: quadruple(1) = 1
  call global_sum(extended, MPI_LONG_DOUBLE)
  call global_sum(quadruple, MPI_REAL16)
  call check(all(extended == 2 .and. quadruple == 2), 'the sums through a layer')
end subroutine
