! A library for tests/programs/plugins.c, as it was compiled when the MPI_IN_PLACE of mpif.h was no pointer.
subroutine add_up(x) bind(c)
  use mpi, only: MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD
  real(8) :: x
  integer :: MPI_IN_PLACE, error, round
  common /mpi_fortran_in_place/ MPI_IN_PLACE
  do round = 1, 2
    call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
  end do
end subroutine
