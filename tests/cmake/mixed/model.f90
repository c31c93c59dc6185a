subroutine model() bind(c)
  use mpi
  real :: depths(4) = 1.1
  integer :: error
  call MPI_Init(error)
  call MPI_Allreduce(MPI_IN_PLACE, depths, 4, MPI_REAL, MPI_SUM, MPI_COMM_WORLD, error)
  print '(4f4.1)', depths
  call MPI_Finalize(error)
end subroutine
