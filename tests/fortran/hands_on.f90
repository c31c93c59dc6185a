! A library that calls no MPI procedure, but hands MPI_IN_PLACE to one of the program's.
subroutine add_up(x) bind(c)
  use mpi_f08
  real(8) :: x
  call global_sum(MPI_IN_PLACE, x)
  call add_up_again(x)
end subroutine

subroutine add_up_again(x)
  use mpi
  real(8) :: x
  call global_sum(MPI_IN_PLACE, x)
end subroutine
