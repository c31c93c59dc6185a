! Each blocking call is made with sections that just hold its data, and then with one that is an element short.
program overrun
  use mpi_f08
  implicit none
  character(*), parameter :: calls(*) = [character(20) :: 'allreduce', 'sendrecv', 'allgather', 'alltoall', 'alltoallv', &
      'alltoallw', 'reduce_scatter', 'reduce_scatter_block', 'neighbor_alltoall', 'reduce_local', 'pack', 'derived']
  type(MPI_Comm) :: comm
  type(MPI_Datatype) :: pair
  type(MPI_Status) :: status
  integer :: from(2, 64) = 1, to(2, 64), ranks, rank, which, k, position

  call MPI_Init()
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN)
  call MPI_Type_contiguous(2, MPI_INTEGER, pair)
  call MPI_Type_commit(pair)
  do which = 1, size(calls)
    call check(outcome(0, 0) == MPI_SUCCESS, trim(calls(which))//' that fits')
    call check(to(1, 2) > 0 .and. all(to(2, :) == 0), 'the result of '//calls(which))
    call check(outcome(1, 0) /= MPI_SUCCESS, trim(calls(which))//' that reads beyond a section')
    call check(outcome(0, 1) /= MPI_SUCCESS, trim(calls(which))//' that writes beyond a section')
  end do

  to = 0
  call MPI_Sendrecv(from, 1, pair, 0, 0, to(1, :3), 1000, pair, 0, 0, MPI_COMM_SELF, status, k)
  call check(k == MPI_SUCCESS .and. all(to(1, :3) == [1, 1, 0]), 'the count of a receive is only a limit')
  call MPI_Sendrecv([4, 5, 6], 3, MPI_INTEGER, 0, 0, to(1, :3), 2, pair, 0, 0, MPI_COMM_SELF, status, k)
  call check(k == MPI_SUCCESS .and. all(to(1, :4) == [4, 5, 6, 0]), 'a section may end inside an element')
  call MPI_Get_elements(status, pair, k)
  call check(k == 3, 'the status counts that part')
  call MPI_Sendrecv([9], 1, MPI_INTEGER, 0, 0, to(1, :3), 2, pair, 0, 0, MPI_COMM_SELF, status, k)
  call check(k == MPI_SUCCESS .and. all(to(1, :4) == [9, 5, 6, 0]), 'a shorter message leaves the rest')
  call MPI_Sendrecv(from, 2, pair, 0, 0, to(1, :3), 2, pair, 0, 0, MPI_COMM_SELF, status, k)
  call check(k /= MPI_SUCCESS .and. to(1, 4) == 0, 'a longer one fails')
  to = 0
  position = 0
  call MPI_Pack([7, 8], 2, MPI_INTEGER, to(1, :3), 1000, position, MPI_COMM_SELF, k)
  call check(k == MPI_SUCCESS .and. all(to(1, :3) == [7, 8, 0]), 'so is the size of packed data')
  call finish
contains
  integer function outcome(unread, unwritten) result(error)
    integer, intent(in) :: unread, unwritten
    integer :: twos(ranks), places(ranks), all_in, all_out
    type(MPI_Datatype) :: types(ranks)
    twos = 2
    places = [(2 * (ranks - k), k=1, ranks)]
    types = MPI_INTEGER
    all_in = 2 * ranks - unread
    all_out = 2 * ranks - unwritten
    to = 0
    position = 0
    call MPI_Cart_create(MPI_COMM_WORLD, 1, [ranks], [.true.], .false., comm)
    select case (calls(which))
    case ('allreduce')
      call MPI_Allreduce(from(1, :all_in), to(1, :all_out), 2 * ranks, MPI_INTEGER, MPI_SUM, comm, error)
    case ('sendrecv')
      call MPI_Sendrecv(from(1, :all_in), 2 * ranks, MPI_INTEGER, rank, 0, to(1, :all_out), 2 * ranks, MPI_INTEGER, rank, 0, &
          comm, status, error)
    case ('derived')
      call MPI_Sendrecv(from(1, :all_in), ranks, pair, rank, 0, to(1, :all_out), ranks, pair, rank, 0, comm, status, error)
    case ('allgather')
      call MPI_Allgather(from(1, :4 - unread), 2, pair, to(1, :4 * ranks - unwritten), 2, pair, comm, error)
    case ('alltoall')
      call MPI_Alltoall(from(1, :all_in), 1, pair, to(1, :all_out), 2, MPI_INTEGER, comm, error)
    case ('alltoallv')
      call MPI_Alltoallv(from(1, :all_in), twos, places, MPI_INTEGER, to(1, :all_out), twos, places, MPI_INTEGER, comm, error)
    case ('alltoallw')
      call MPI_Alltoallw(from(1, :all_in), twos, 4 * places, types, to(1, :all_out), twos, 4 * places, types, comm, error)
    case ('reduce_scatter')
      call MPI_Reduce_scatter(from(1, :4 * ranks - unread), to(1, :4 - unwritten), 2 * twos, MPI_INTEGER, MPI_SUM, comm, error)
    case ('reduce_scatter_block')
      to(1, :) = 1
      call MPI_Reduce_scatter_block(MPI_IN_PLACE, to(1, :min(all_in, all_out)), 2, MPI_INTEGER, MPI_SUM, comm, error)
    case ('neighbor_alltoall')
      call MPI_Neighbor_alltoall(from(1, :4 - unread), 1, pair, to(1, :4 - unwritten), 1, pair, comm, error)
    case ('reduce_local')
      call MPI_Reduce_local(from(1, :all_in), to(1, :all_out), 2 * ranks, MPI_INTEGER, MPI_SUM, error)
    case ('pack')
      call MPI_Pack(from(1, :all_in), ranks, pair, to(1, :all_out), 8 * ranks, position, comm, error)
    end select
    call MPI_Comm_free(comm)
  end function
end program
