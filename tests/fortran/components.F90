! Buffers for which gfortran makes a copy or computes a wrong address. With no argument it makes the calls that must work.
! An argument names one that must be refused.
program components
  use, intrinsic :: iso_c_binding
#include "binding.inc"
  type cell
    real(8) :: depth, salt
  end type
  type list
    character(:), pointer :: names(:)
  end type
  type(list) :: held
  character(3), target :: names(3) = ['one', 'two', 'six']
  type(cell), target :: cells(4)
  real(8), pointer :: depths(:)
  real(8), asynchronous :: u(4, 4)
  real(8) :: got(2)
  type(c_ptr) :: address
  integer(MPI_ADDRESS_KIND) :: place
  HANDLE(MPI_Request) :: requests(2)
  HANDLE(MPI_Comm), parameter :: world = MPI_COMM_WORLD
  character(20) :: what
  integer :: error, rank, ranks, left, right, i

  call MPI_Init(error)
  call MPI_Comm_rank(world, rank, error)
  call MPI_Comm_size(world, ranks, error)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  cells = [(cell(i, -i), i = 1, 4)]
  depths => cells%depth
  address = c_loc(cells)
  call get_command_argument(1, what)
  select case (what)
  case ('copy')
    call MPI_Ibcast(cells(2:)%depth, 3, MPI_REAL8, 0, world, requests(1), error)
  case ('pointer')
    call MPI_Ibcast(depths, 4, MPI_REAL8, 0, world, requests(1), error)
  case ('section')
    call MPI_Recv_init(depths(2:3), 2, MPI_REAL8, left, 0, world, requests(1), error)
  case ('address')
    call MPI_Get_address(cells%salt, place, error)
  case ('dummy', 'blocking')
    call through(depths)
  case ('c_ptr')
    call MPI_Ibcast(address, 8, MPI_BYTE, 0, world, requests(1), error)
  case ('strings')
    held%names => names(::2)
    call MPI_Bcast(held%names, 6, MPI_CHARACTER, 0, world, error)
  case ('attach')
    call MPI_Buffer_attach(u(1, :), 32, error)
  case default
    call blocking
    call halos
  end select
  call finish

contains

  subroutine through(dummy)
    real(8), pointer :: dummy(:)
    if (what == 'blocking') call MPI_Bcast(dummy, 4, MPI_REAL8, 0, world, error)
    if (what == 'dummy') call MPI_Ibcast(dummy(2:3), 2, MPI_REAL8, 0, world, requests(1), error)
  end subroutine

  subroutine blocking
    integer :: picks(2) = [4, 2]
    call MPI_Allreduce(depths(2:3), got, 2, MPI_REAL8, MPI_MAX, world, error)
    call check(all(got == [2, 3]), 'a section of a pointer to a component')
    call MPI_Allreduce(got, cells(3:)%salt, 2, MPI_REAL8, MPI_MAX, world, error)
    call check(all(cells%salt == [-1, -2, 2, 3] .and. depths == [1, 2, 3, 4]), 'a component of each element')
    u(:, 1) = [10, 20, 30, 40]
    call MPI_Allreduce(u(picks, 1), got, 2, MPI_REAL8, MPI_MAX, world, error)
    call check(all(got == [40, 20]), 'a vector subscript')
#ifdef RECEIVES_INTO_PICKS
    call MPI_Allreduce(got, u(picks, 1), 2, MPI_REAL8, MPI_MAX, world, error)
#endif
  end subroutine

  subroutine halos
    call fill
    call MPI_Irecv(u(1, :), 4, MPI_REAL8, left, 0, world, requests(1), error)
    call MPI_Isend(u(4, :), 4, MPI_REAL8, right, 0, world, requests(2), error)
    call await(left, 'nonblocking')
    call MPI_Recv_init(u(1, :), 4, MPI_REAL8, left, 0, world, requests(1), error)
    call MPI_Send_init(u(4, :), 4, MPI_REAL8, right, 0, world, requests(2), error)
    call fill
    call MPI_Startall(2, requests, error)
    call await(left, 'persistent')
    call MPI_Precv_init(u(1, :), 1, 4_MPI_COUNT_KIND, MPI_REAL8, left, 0, world, MPI_INFO_NULL, requests(1), error)
    call MPI_Psend_init(u(4, :), 1, 4_MPI_COUNT_KIND, MPI_REAL8, right, 0, world, MPI_INFO_NULL, requests(2), error)
    call MPI_Startall(2, requests, error)
    u(4, :) = rank + [1, 2, 3, 4]
    call MPI_Pready(0, requests(2), error)
    call await(left, 'partitioned')
    call fill
    call MPI_Iallreduce(u(4, :), u(1, :), 4, MPI_REAL8, MPI_MAX, world, requests(1), error)
    call await(ranks - 1, 'collective')
  end subroutine

  subroutine fill
    u = 0
    u(4, :) = rank + [1, 2, 3, 4]
  end subroutine

  subroutine await(sender, way)
    integer, intent(in) :: sender
    character(*), intent(in) :: way
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
    call check(all(u(1, :) == sender + [1, 2, 3, 4]) .and. all(u(2:3, :) == 0), way)
    do i = 1, 2
      if (requests(i) /= MPI_REQUEST_NULL) call MPI_Request_free(requests(i), error)
    end do
    u = 0
  end subroutine
end program
