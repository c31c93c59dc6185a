! A model's own layer over MPI, which takes buffers of any type. gfortran can pass those on only as addresses.
module layer
  use mpi
contains
  subroutine share(buffer, length)
!GCC$ ATTRIBUTES NO_ARG_CHECK :: buffer
    integer :: buffer(*), length, error
    call MPI_Bcast(buffer, length, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  end subroutine
end module
