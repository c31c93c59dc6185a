! A library for tests/programs/plugins.c, as it was compiled when the MPI_BOTTOM of mpif.h was no pointer.
subroutine add_up(x) bind(c)
  use mpi, only: MPI_DOUBLE_PRECISION, MPI_ADDRESS_KIND, MPI_COMM_WORLD
  real(8), volatile :: x
  integer :: MPI_BOTTOM, error, rank, ranks, absolute
  integer(MPI_ADDRESS_KIND) :: place(1)
  common /mpi_fortran_bottom/ MPI_BOTTOM
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  if (rank == 0) x = ranks**2
  call MPI_Get_address(x, place(1), error)
  call MPI_Type_create_hindexed(1, [1], place, MPI_DOUBLE_PRECISION, absolute, error)
  call MPI_Type_commit(absolute, error)
  call MPI_Bcast(MPI_BOTTOM, 1, absolute, 0, MPI_COMM_WORLD, error)
end subroutine
