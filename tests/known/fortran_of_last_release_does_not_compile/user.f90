program user
  use mpi
  use library
  integer :: error, rank, x(4)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  x = rank + 1
  call MPI_Bcast(x, 4, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  if (all(x == 1)) print *, "right"
  call MPI_Finalize(error)
end program
