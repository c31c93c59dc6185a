! use mpi_f08: typed handles and statuses, optional ierror, keywords and large counts.
program f08
  use mpi_f08
  implicit none
  type(MPI_Comm) :: comm
  type(MPI_Request) :: requests(2)
  type(MPI_Status) :: status, statuses(2)
  integer :: rank, ranks, left, right, got, which, ierror, old_status(MPI_STATUS_SIZE)
  integer(MPI_COUNT_KIND) :: large
  real(8) :: pair(2), field(3, 4)
  logical :: flag

  call MPI_Init()
  call MPI_Comm_dup(MPI_COMM_WORLD, comm)
  call check(comm /= MPI_COMM_WORLD .and. .not. comm == MPI_COMM_NULL, 'handles compare')
  call MPI_Comm_rank(comm, rank)
  ierror = -1
  call MPI_Comm_size(size=ranks, comm=comm, ierror=ierror)
  call check(ierror == MPI_SUCCESS, 'ierror is set if given')
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)

  pair = [abs(rank - ranks / 2), rank]
  call MPI_Allreduce(MPI_IN_PLACE, pair, 1, MPI_2DOUBLE_PRECISION, MPI_MINLOC, comm)
  call check(all(pair == [0, ranks / 2]), 'minloc in place')
  field = rank
  call MPI_Bcast(field, size(field, kind=MPI_COUNT_KIND), MPI_DOUBLE_PRECISION, ranks - 1, comm)
  call check(all(field == ranks - 1), 'a large count')

  call MPI_Irecv(got, 1, MPI_INTEGER, MPI_ANY_SOURCE, MPI_ANY_TAG, comm, requests(1))
  call MPI_Isend(buf=rank, count=1, datatype=MPI_INTEGER, dest=right, tag=5, comm=comm, request=requests(2))
  call MPI_Waitall(2, requests, statuses)
  call check(all(requests == MPI_REQUEST_NULL), 'the comparison is elemental')
  call check(got == left .and. statuses(1)%MPI_SOURCE == left .and. statuses(1)%MPI_TAG == 5, 'status')
  call MPI_Get_count(statuses(1), MPI_BYTE, large)
  call check(large == 4, 'a large count comes back')
  call MPI_Status_f082f(statuses(1), old_status)
  call MPI_Status_f2f08(old_status, status)
  call check(old_status(MPI_TAG) == 5 .and. status%MPI_SOURCE == left, 'statuses convert')

  call MPI_Ibarrier(comm, requests(2))
  flag = .false.
  do while (.not. flag)
    call MPI_Testany(2, requests, index=which, flag=flag, status=MPI_STATUS_IGNORE)
  end do
  call check(which == 2, 'indices count from 1')
  call MPI_Sendrecv(rank, 1, MPI_INTEGER, right, 6, got, 1, MPI_INTEGER, left, 6, comm, MPI_STATUS_IGNORE)
  call check(MPI_STATUS_IGNORE%MPI_TAG == 0, 'the status is ignored')

  call MPI_Sizeof(field, got)
  call check(got == 8, 'sizeof')
  call MPI_F_sync_reg(field)
  call check(MPI_Wtick() > 0 .and. MPI_SUBARRAYS_SUPPORTED, 'constants and functions')
  call MPI_Comm_free(comm)
  call check(comm == MPI_COMM_NULL, 'freed')
  call finish
end program
