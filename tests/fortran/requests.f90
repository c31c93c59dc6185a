! Requests on sections with gaps that Fortran's own MPI_Start and MPI_Wait do not see through from start to end.
program requests
  use mpi_f08
  implicit none
  interface
    subroutine start_in_c(request) bind(c)
      import
      type(MPI_Request) :: request
    end subroutine
    subroutine wait_in_c(request) bind(c)
      import
      type(MPI_Request) :: request
    end subroutine
  end interface
  procedure(MPI_User_function) :: add
  type(MPI_Comm), parameter :: world = MPI_COMM_WORLD
  integer, parameter :: cells = 60000
  integer, asynchronous :: mine(3, cells), got(2, cells)
  integer :: rank, ranks, left, right, i
  type(MPI_Request) :: request

  call MPI_Init()
  call MPI_Comm_rank(world, rank)
  call MPI_Comm_size(world, ranks)
  left = modulo(rank - 1, ranks)
  right = modulo(rank + 1, ranks)
  call partitioned
  call freed
  call driven_from_c(8)
  call driven_from_c(cells)
  call displaced
  call pairs_across_gaps
  call too_small
  call finish

contains

  function row(of)
    integer, intent(in) :: of
    integer :: row(cells), i
    row = [(100000 * of + i, i = 1, cells)]
  end function

  subroutine clear
    mine = -2
    mine(1, :) = row(rank)
    got = -1
  end subroutine

  subroutine partitioned
    type(MPI_Request) :: both(2)
    logical :: arrived
    integer :: step
    call clear
    call MPI_Psend_init(mine(1, :), 2, cells / 2_8, MPI_INTEGER, right, 0, world, MPI_INFO_NULL, both(1))
    call MPI_Precv_init(got(1, :), 2, cells / 2_8, MPI_INTEGER, left, 0, world, MPI_INFO_NULL, both(2))
    do step = 1, 2
      call MPI_Startall(2, both)
      mine(1, :) = row(rank) + step
      call MPI_Pready_range(0, 1, both(1))
      arrived = .false.
      do while (.not. arrived)
        call MPI_Parrived(both(2), 1, arrived)
      end do
      call check(got(1, cells) == 100000 * left + cells + step, 'a partition is there when it has arrived')
      call MPI_Waitall(2, both, MPI_STATUSES_IGNORE)
      call check(all(got(1, :) == row(left) + step .and. got(2, :) == -1), 'partitions filled after the start')
    end do
    call MPI_Request_free(both(1))
    call MPI_Request_free(both(2))
  end subroutine

  subroutine freed
    type(MPI_Datatype) :: alternate
    call clear
    call MPI_Type_vector(4, 1, 2, MPI_INTEGER, alternate)
    call MPI_Type_commit(alternate)
    call MPI_Irecv(got(1, 7:1:-1), 1, alternate, left, 0, world, request)
    call MPI_Request_free(request)
    call MPI_Barrier(world)
    call MPI_Ssend(mine(1, :), 4, MPI_INTEGER, right, 0, world)
    ! That has only been matched. A receive with the same tag ends after it, which a barrier need not.
    call MPI_Sendrecv(rank, 0, MPI_INTEGER, right, 0, i, 0, MPI_INTEGER, left, 0, world, MPI_STATUS_IGNORE)
    call check(all(got(1, 7:1:-2) == 100000 * left + [1, 2, 3, 4]) .and. count(got /= -1) == 4, 'a freed receive')
  end subroutine

  subroutine driven_from_c(length)
    integer, intent(in) :: length
    type(MPI_Op) :: ops(2)
    integer :: op
    ops(1) = MPI_SUM
    call MPI_Op_create(add, .false., ops(2))
    do op = 1, 2
      call MPI_Allreduce_init(mine(1, :), got(2, :), length, MPI_INTEGER, ops(op), world, MPI_INFO_NULL, request)
      call clear
      call start_in_c(request)
      call wait_in_c(request)
      call check(all(got(2, :length) == [(50000 * ranks * (ranks - 1) + ranks * i, i = 1, length)]) .and. &
                 count(got /= -1) == length, 'a reduction that C starts and completes')
      call MPI_Request_free(request)
      mine = 0
    end do
  end subroutine

  subroutine displaced
    integer, asynchronous :: counts(ranks), places(ranks)
    call clear
    counts = 2
    places = [(3 * (ranks - i), i = 1, ranks)]
    call MPI_Iallgatherv(mine(1, :), 2, MPI_INTEGER, got(1, :), counts, places, MPI_INTEGER, world, request)
    call wait_in_c(request)
    call check(all(got(1, places + 2) == [(100000 * i + 2, i = 0, ranks - 1)]) .and. count(got /= -1) == 2 * ranks, &
               'displacements count along the section')
  end subroutine

  subroutine pairs_across_gaps
    call clear
    got(1, 1:4) = [rank, rank, -rank, rank]
    call MPI_Iallreduce(MPI_IN_PLACE, got(1, :), 2, MPI_2INTEGER, MPI_MAXLOC, world, request)
    call wait_in_c(request)
    call check(all(got(1, 1:5) == [ranks - 1, ranks - 1, 0, 0, -1] .and. got(2, 1:5) == -1), 'pairs across gaps')
  end subroutine

  subroutine too_small
    integer :: code, class
    call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN)
    call MPI_Iallreduce(mine(1, :), got(1, 1:4), 5, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, request, code)
    call MPI_Error_class(code, class)
    call check(class == MPI_ERR_COUNT, 'a count beyond the section')
  end subroutine
end program

subroutine add(in, inout, length, datatype)
  use, intrinsic :: iso_c_binding
  use mpi_f08
  type(c_ptr), value :: in, inout
  integer :: length
  type(MPI_Datatype) :: datatype
  integer, pointer :: a(:), b(:)
  call c_f_pointer(in, a, [length])
  call c_f_pointer(inout, b, [length])
  b = a + b
end subroutine
