! It gets MPI_Bcast twice, and layer.f90 has handed on the form that takes an address.
program layered
  use mpi
  use layer
  integer :: error, rank, levels(2)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  levels = rank + 1
  call share(levels, 1)
  call MPI_Bcast(levels(2), 1, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  call check(all(levels == 1), 'broadcasts through a layer and beside it')
  if (rank == 0) call MPI_Bcast(levels + 6, 2, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  if (rank > 0) call MPI_Bcast(levels, 2, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  call check(all(levels == merge(1, 7, rank == 0)), 'a broadcast of an expression')
  call finish
end program
