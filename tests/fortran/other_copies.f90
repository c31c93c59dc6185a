! usage: other_copies [expression]    Under another compiler than gfortran, a copy that is freed under a request ends the job.
! Arrays that are deallocated as early as MPI allows do not.
program other_copies
  use mpi
  implicit none
  integer, allocatable, asynchronous :: sent(:), received(:)
  integer :: requests(2), window, ierror
  integer(MPI_ADDRESS_KIND) :: address
  call MPI_Init(ierror)
  allocate (sent(1000), received(1000), source=7)
  call MPI_Irecv(received, 1000, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(1), ierror)
  if (command_argument_count() > 0) then
    call MPI_Isend(sent + 1, 1000, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(2), ierror)
  else
    call MPI_Isend(sent, 1000, MPI_INTEGER, 0, 0, MPI_COMM_SELF, requests(2), ierror)
  end if
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, ierror)
  deallocate (sent)

  allocate (sent(1000))
  call MPI_Isend(sent, 1000, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_SELF, requests(1), ierror)
  deallocate (sent)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, ierror)

  allocate (sent(1000))
  call MPI_Get_address(sent, address, ierror)
  deallocate (sent)

  call MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_SELF, window, ierror)
  call MPI_Win_attach(window, received, 4000_MPI_ADDRESS_KIND, ierror)
  call MPI_Win_detach(window, received, ierror)
  deallocate (received)
  call MPI_Win_free(window, ierror)
  call MPI_Finalize(ierror)
  print '(a)', 'passed'
end program
