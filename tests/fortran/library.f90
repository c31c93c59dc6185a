! A shared library, with its own copy of the common blocks, and a procedure in each binding.

subroutine sum_with_include(value, comm)
  implicit none
  include 'mpif.h'
  integer :: value, comm, ierror
  call MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_INTEGER, MPI_SUM, comm, ierror)
end subroutine

subroutine sum_with_module(value, comm)
  use mpi
  implicit none
  integer :: value, comm, ierror
  call MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_INTEGER, MPI_SUM, comm, ierror)
end subroutine

subroutine sum_with_f08(value, comm)
  use mpi_f08
  implicit none
  integer :: value, comm
  call MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_INTEGER, MPI_SUM, MPI_Comm(comm))
end subroutine
