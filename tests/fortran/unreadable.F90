! It is only compiled. gfortran 12 dies as it prints the parse tree.
subroutine unreadable(error)
  use mpi
  integer :: error, depth
  include 'labelled.inc'
#ifdef PASSES_A_BUFFER
  call MPI_Bcast(depth, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
#endif
end subroutine
