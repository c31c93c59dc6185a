! A program with a profiler in Fortran, which knows only the plain names.
program profiled
#include "binding.inc"
  integer, parameter :: self = MPI_COMM_SELF
  integer, asynchronous :: u(2, 3)
  integer :: error, request, calls
  common /profile/ calls
  calls = 0
  call MPI_Init(error)
  u(1, :) = [1, 2, 3]
  call MPI_Allreduce(MPI_IN_PLACE, u(1, :), 3, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD, error)
  call MPI_Irecv(u(2, :), 3, MPI_INTEGER, 0, 0, self, request, error)
  call MPI_Send(u(1, :), 3, MPI_INTEGER, 0, 0, self, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  call check(all(u(2, :) == [1, 2, 3]), 'sections that pass through a profiler')
  call check(calls == 2, 'the profiler sees each call once')
  call finish
end program

subroutine MPI_Allreduce(from, to, length, datatype, operation, comm, error)
  integer :: from(*), to(*), length, datatype, operation, comm, error, calls
  common /profile/ calls
  calls = calls + 1
  call PMPI_Allreduce(from, to, length, datatype, operation, comm, error)
end subroutine

subroutine MPI_Irecv(buffer, length, datatype, source, tag, comm, request, error)
  include 'mpif.h'
  integer :: buffer(*), length, datatype, source, tag, comm, request, error, calls
  common /profile/ calls
  calls = calls + 1
  call PMPI_Irecv(buffer, length, datatype, source, tag, comm, request, error)
end subroutine
