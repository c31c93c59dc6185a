! Array sections with gaps in mpi_f08. Each case is held against what Fortran's own assignment does.
program sections
  use mpi_f08
  implicit none
  type(MPI_Comm), parameter :: world = MPI_COMM_WORLD
  type(MPI_Datatype), parameter :: int = MPI_INTEGER
  integer, asynchronous :: mine(6, 5, 4), got(6, 5, 4)
  integer :: theirs(6, 5, 4), total(6, 5, 4), expected(6, 5, 4)
  integer :: rank, ranks, left, right, i
  type(MPI_Request) :: requests(2)

  call MPI_Init()
  call MPI_Comm_rank(world, rank)
  call MPI_Comm_size(world, ranks)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  mine = field(rank)
  theirs = field(left)
  total = 0
  do i = 0, ranks - 1
    total = total + field(i)
  end do

  call halo_faces
  call every_prefix
  call components
  call derived_type
  call reductions
  call long_reductions
  call persistent
  call packing
  call assumed(mine, mine(2, :, :), 'tide')
  call too_small
  call finish

contains

  function field(of)
    integer, intent(in) :: of
    integer :: field(6, 5, 4), i
    field = reshape([(1000 * of + i, i = 1, 120)], shape(field))
  end function

  subroutine clear
    got = -1
    expected = -1
  end subroutine

  ! These are too long to be copied, and the two sections interleave.
  subroutine long_reductions
    integer, parameter :: n = 70000
    integer, allocatable :: both(:, :)
    integer :: i
    both = reshape([(i, i = 1, 3 * n)], [3, n])
    call MPI_Allreduce(both(1, :), both(3, n:1:-1), n - 1, int, MPI_SUM, world)
    call MPI_Scan(MPI_IN_PLACE, both(1, :), n, int, MPI_SUM, world)
    do i = 1, n
      if (both(1, i) /= (rank + 1) * (3 * i - 2) .or. both(2, i) /= 3 * i - 1) error stop 'long scan'
      if (both(3, n + 1 - i) /= merge(3, ranks * (3 * i - 2), i == n)) error stop 'long allreduce'
    end do
  end subroutine

  subroutine halo_faces
    type(MPI_Status) :: statuses(2)
    integer :: count
    call clear
    call MPI_Irecv(got(1, :, :), 20, int, left, 0, world, requests(1))
    call MPI_Isend(mine(6, 5:1:-1, :), 20, int, right, 0, world, requests(2))
    call MPI_Waitall(2, requests, statuses)
    expected(1, :, :) = theirs(6, 5:1:-1, :)
    call MPI_Get_count(statuses(1), int, count)
    call check(all(got == expected) .and. count == 20, 'a face, reversed')
  end subroutine

  subroutine every_prefix
    integer :: count, flat(24)
    do count = 0, 24
      call clear
      call MPI_Irecv(got(2:4, 1:5:4, :), count, int, left, 0, world, requests(1))
      call MPI_Send(mine(1:6:2, 2:5, 4:1:-3), count, int, right, 0, world)
      call MPI_Wait(requests(1), MPI_STATUS_IGNORE)
      flat = reshape(theirs(1:6:2, 2:5, 4:1:-3), [24])
      flat(count + 1:) = -1
      expected(2:4, 1:5:4, :) = reshape(flat, [3, 2, 4])
      call check(all(got == expected), 'a count that ends inside the section')
    end do
  end subroutine

  ! components.F90 has the nonblocking calls, which are refused.
  subroutine components
    type cell
      integer :: label
      real(8) :: depth
    end type
    type(cell), target, asynchronous :: cells(4)
    real(8), pointer, asynchronous :: depths(:)
    cells = cell(rank, rank)
    depths => cells%depth
    call MPI_Bcast(depths, 4, MPI_DOUBLE_PRECISION, ranks - 1, world)
    call check(all(cells%depth == ranks - 1 .and. cells%label == rank), 'a pointer to a component')
    cells%depth = rank
    call MPI_Bcast(cells(2:)%depth, 3, MPI_DOUBLE_PRECISION, 0, world)
    call check(all(cells%depth == [rank, 0, 0, 0] .and. cells%label == rank), 'a component of each element')
  end subroutine

  ! The type counts along the section, and the holes in it are the program's to write meanwhile.
  subroutine derived_type
    type(MPI_Datatype) :: alternate
    call clear
    call MPI_Type_vector(3, 1, 2, int, alternate)
    call MPI_Type_commit(alternate)
    call MPI_Irecv(got(2, :, 1), 1, alternate, left, 0, world, requests(1))
    got(2, 2, 1) = 77
    call MPI_Isend(mine(3, :, 2), 1, alternate, right, 0, world, requests(2))
    call MPI_Type_free(alternate)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
    expected(2, 1:5:2, 1) = theirs(3, 1:5:2, 2)
    expected(2, 2, 1) = 77
    call check(all(got == expected), 'a derived type over a section')
  end subroutine

  subroutine reductions
    logical :: done
    call clear
    call MPI_Iallreduce(mine(1, :, :), got(2:5, :, 3), 20, int, MPI_SUM, world, requests(1))
    done = .false.
    do while (.not. done)
      call MPI_Test(requests(1), done, MPI_STATUS_IGNORE)
    end do
    expected(2:5, :, 3) = reshape(total(1, :, :), [4, 5])
    call check(all(got == expected), 'a reduction between two shapes')
    got = mine
    expected = mine
    call MPI_Allreduce(MPI_IN_PLACE, got(::2, 2, :), 12, int, MPI_SUM, world)
    expected(::2, 2, :) = total(::2, 2, :)
    call check(all(got == expected), 'a reduction in place')
  end subroutine

  subroutine persistent
    type(MPI_Request) :: standing(3)
    integer :: round
    call clear
    call MPI_Recv_init(got(1, :, 1), 5, int, left, 0, world, standing(1))
    call MPI_Send_init(mine(2, :, 1), 5, int, right, 0, world, standing(2))
    call MPI_Allreduce_init(mine(3, :, 1), got(4, :, 1), 5, int, MPI_SUM, world, MPI_INFO_NULL, standing(3))
    do round = 1, 3
      mine = field(rank) + round
      call MPI_Startall(3, standing)
      call MPI_Waitall(3, standing, MPI_STATUSES_IGNORE)
      expected(1, :, 1) = theirs(2, :, 1) + round
      expected(4, :, 1) = total(3, :, 1) + round * ranks
      call check(all(got == expected), 'each start sees the section anew')
    end do
    do round = 1, 3
      call MPI_Request_free(standing(round))
    end do
    mine = field(rank)
  end subroutine

  subroutine packing
    character(len=20) :: packed
    integer(MPI_ADDRESS_KIND) :: position
    call clear
    position = 0
    call MPI_Pack_external('external32', mine(1, :, 1), 5, int, packed, 20_8, position)
    position = 0
    call MPI_Unpack_external('external32 ', packed, 20_8, position, got(2, :, 2), 5, int)
    expected(2, :, 2) = mine(1, :, 1)
    call check(all(got == expected), 'a string beside a section')
  end subroutine

  subroutine assumed(size, shape, word)
    integer, intent(in) :: size(6, *), shape(:, :)
    character(len=*), intent(in) :: word
    character(len=3) :: words(4)
    call clear
    call MPI_Sendrecv(size, 8, int, right, 0, got(1:2, 1, :), 8, int, left, 0, world, MPI_STATUS_IGNORE)
    call MPI_Sendrecv(shape, 20, int, right, 0, got(6, :, :), 20, int, left, 0, world, MPI_STATUS_IGNORE)
    expected(1:2, 1, :) = reshape(theirs, [2, 4])
    expected(6, :, :) = theirs(2, :, :)
    call check(all(got == expected), 'arrays of assumed size and shape')
    words = '...'
    call MPI_Sendrecv(word, 4, MPI_CHARACTER, right, 0, words(::3), 4, MPI_CHARACTER, left, 0, world, &
                      MPI_STATUS_IGNORE)
    call check(all(words == ['tid', '...', '...', 'e..']), 'characters')
  end subroutine

  subroutine too_small
    integer :: code, class
    call MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN)
    call MPI_Send(mine(1, :, 1), 6, int, right, 0, world, code)
    call MPI_Error_class(code, class)
    call check(class == MPI_ERR_COUNT, 'a count beyond the section')
  end subroutine
end program
