module layer
  use mpi
contains
  subroutine share(buffer, count, datatype)
!GCC$ ATTRIBUTES NO_ARG_CHECK :: buffer
    integer :: buffer(*), count, datatype, error
    call MPI_Bcast(buffer, count, datatype, 0, MPI_COMM_WORLD, error)
  end subroutine
end module

program wrapper
  use layer
  integer :: error, rank, x(4)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  x = rank + 1
  call share(x, 4, MPI_INTEGER)
  if (all(x == 1)) print *, "right"
  call MPI_Finalize(error)
end program
