! The program for hands_on_included.f90, on two ranks. It prints what the call that its argument names has left, or that it failed.
module state
  use mpi
  integer :: x(2), rank, error
end module

program handed_on
  use state
  character(20) :: what
  integer, allocatable :: nothing(:)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  call get_command_argument(1, what)
  x = [1, 2] + 10 * rank
  if (what == 'nothing') then
    ! A rank that has no data may pass an array that is not allocated.
    call MPI_Gather(nothing, 0, MPI_INTEGER, x, 0, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  else
    call hand_on(trim(what))
  end if
  if (rank == 0 .and. error == 0) print '(i0, 1x, i0)', x
  if (rank == 0 .and. error /= 0) print '(a)', 'an error'
  call MPI_Finalize(error)
end program

subroutine work_with(from, what)
  use state
  integer :: from(*), ones(2) = 1, places(2) = [0, 1]
  character(*) :: what
  select case (what)
  case ('allreduce')
    call MPI_Allreduce(from, x, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  case ('first')
    call MPI_Allreduce(from, x, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  case ('allgather')
    call MPI_Allgather(from, 0, MPI_DATATYPE_NULL, x, 1, MPI_INTEGER, MPI_COMM_WORLD, error)
  case ('gatherv')
    if (rank == 0) call MPI_Gatherv(from, 0, MPI_INTEGER, x, ones, places, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
    if (rank == 1) call MPI_Gatherv(x, 1, MPI_INTEGER, x, ones, places, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  case ('scatter')
    if (rank == 0) call MPI_Scatter(x, 1, MPI_INTEGER, from, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
    if (rank == 1) call MPI_Scatter(x, 1, MPI_INTEGER, places, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  end select
end subroutine

subroutine gather_from(bottom)
  use state
  integer :: bottom(*), absolute
  integer, volatile :: mine
  integer(MPI_ADDRESS_KIND) :: address(1)
  mine = 7 + rank
  call MPI_Get_address(mine, address(1), error)
  call MPI_Type_create_hindexed(1, [1], address, MPI_INTEGER, absolute, error)
  call MPI_Type_commit(absolute, error)
  call MPI_Allgather(bottom, 1, absolute, x, 1, MPI_INTEGER, MPI_COMM_WORLD, error)
end subroutine

subroutine wait_for_many(statuses)
  use state
  integer :: statuses(MPI_STATUS_SIZE, *), requests(4)
  requests = MPI_REQUEST_NULL
  call MPI_Waitall(4, requests, statuses, error)
end subroutine

subroutine attach(buffer)
  use state
  integer :: buffer(*)
  call MPI_Buffer_attach(buffer, 0, error)
  call MPI_Bsend([5, 6], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, error)
  call MPI_Recv(x, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, error)
end subroutine
