! Another thread makes a call while MPI_Irecv has a temporary copy of a row.
program polled
  use mpi, only: MPI_COMM_SELF, MPI_INTEGER, MPI_THREAD_MULTIPLE
  implicit none
  integer :: u(2, 2), level, request, error
  call MPI_Init_thread(MPI_THREAD_MULTIPLE, level, error)
  call MPI_Irecv(u(1, :), 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request, error)
  call finish
end program

! As a profiler, it runs between the library's call and the unpacking.
subroutine MPI_Irecv(buffer, count, datatype, source, tag, comm, request, error)
  use mpi, only: MPI_STATUS_IGNORE
  implicit none
  integer :: buffer(*), count, datatype, source, tag, comm, request, error, i
  logical :: has_message
  call PMPI_Irecv(buffer, count, datatype, source, tag, comm, request, error)
  !$omp parallel do num_threads(2) schedule(static)
  do i = 1, 2
    if (i == 2) call MPI_Iprobe(0, 1, comm, has_message, MPI_STATUS_IGNORE, error)
  end do
end subroutine
