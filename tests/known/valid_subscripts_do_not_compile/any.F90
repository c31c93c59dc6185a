subroutine share(u, wet)
  use mpi, only: MPI_COMM_WORLD, MPI_REAL
  real :: u(10, 2)
  logical :: wet(10), is_wet
  is_wet = any(wet)
#if CONTROL
  call MPI_Bcast(u(1, merge(1, 2, is_wet)), 10, MPI_REAL, 0, MPI_COMM_WORLD, ierror)
#else
  call MPI_Bcast(u(1, merge(1, 2, any(wet))), 10, MPI_REAL, 0, MPI_COMM_WORLD, ierror)
#endif
end subroutine
