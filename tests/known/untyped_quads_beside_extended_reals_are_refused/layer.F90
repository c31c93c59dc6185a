module layer
  use mpi
contains
  subroutine global_sum(x, seconds)
    type(*) :: x(..)
    real(KIND) :: seconds
    integer :: error
    call MPI_Allreduce(MPI_IN_PLACE, x, size(x), MPI_REAL16, MPI_SUM, MPI_COMM_WORLD, error)
    seconds = MPI_Wtime()
  end subroutine
end module
