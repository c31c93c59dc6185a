subroutine tell(i)
  use mpi
#if CONTROL
  call MPI_Send('N', 1, MPI_CHARACTER, 0, 0, MPI_COMM_WORLD, ierror)
#else
  call MPI_Send('NESW'(i:i), 1, MPI_CHARACTER, 0, 0, MPI_COMM_WORLD, ierror)
#endif
end subroutine
