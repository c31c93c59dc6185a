subroutine tell(i)
  use mpi
#if CONTROL
  character(4) :: sides = 'NESW'
#else
  character(*), parameter :: sides = 'NESW'
#endif
  call MPI_Send(sides(i:i), 1, MPI_CHARACTER, 0, 0, MPI_COMM_WORLD, ierror)
end subroutine
