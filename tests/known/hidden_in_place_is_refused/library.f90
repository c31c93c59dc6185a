subroutine add_up(x)
  include 'mpif.h'
  real(8) :: x
  call global_sum(MPI_IN_PLACE, x)
end subroutine
