! Frees all that it makes, so a leak checker must find nothing.
program tidy
  use mpi
  integer :: error, key, comm, total
  integer(MPI_ADDRESS_KIND) :: nothing = 0
  call MPI_Init(error)
  call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, key, nothing, error)
  call MPI_Comm_dup(MPI_COMM_WORLD, comm, error)
  call MPI_Comm_set_attr(comm, key, nothing, error)
  call MPI_Allreduce(1, total, 1, MPI_INTEGER, MPI_SUM, comm, error)
  call MPI_Comm_free(comm, error)
  call MPI_Comm_free_keyval(key, error)
  call MPI_Finalize(error)
  print '(a)', 'finished'
end program
