subroutine add_up(x)
  include 'mpif.h'
  real(8) :: x
  call global_sum(MPI_IN_PLACE, x)
end subroutine

#ifdef CALLS_MPI
subroutine meet(error)
  include 'mpif.h'
  integer :: error
  call MPI_Barrier(MPI_COMM_WORLD, error)
end subroutine
#endif
