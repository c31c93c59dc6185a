! As plugin.f90, but with the two modules.
subroutine add_up(x) bind(c)
  use mpi_f08
  real(8) :: x
  call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD)
  call add_up_again(x)
end subroutine

subroutine add_up_again(x)
  use mpi
  real(8) :: x
  integer :: error
  call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
end subroutine
