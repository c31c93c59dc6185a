! The program for hands_on_outdated.f90. The call that its argument names is to copy y to x.
module state
  use mpi_f08, only: MPI_ADDRESS_KIND
  integer, volatile :: x = 0, y = 3
  integer(MPI_ADDRESS_KIND) :: place(1)
  integer :: absolute, error
end module

program handed_on
  use mpi
  use state
  character(20) :: what
  call MPI_Init(error)
  call get_command_argument(1, what)
  call MPI_Get_address(x, place(1), error)
  absolute = type_at(place)
  call hand_on(trim(what))
  print '(i0)', x
  call MPI_Finalize(error)
contains
  integer function type_at(offset)
    integer(MPI_ADDRESS_KIND) :: offset(1)
    call MPI_Type_create_hindexed(1, [1], offset, MPI_INTEGER, type_at, error)
    call MPI_Type_commit(type_at, error)
  end function
end program

subroutine fetch(buffer, what)
  use mpi
  use state
  character(*) :: what
  integer :: buffer(*), ring
  integer(MPI_ADDRESS_KIND) :: start
  select case (what)
  case ('allgather')
    call MPI_Allgather(y, 1, MPI_INTEGER, buffer, 1, absolute, MPI_COMM_SELF, error)
  case ('alltoallw')
    call MPI_Alltoallw(y, [1], [0], [MPI_INTEGER], buffer, [1], [0], [absolute], MPI_COMM_SELF, error)
  case ('f08')
    call fetch_by_descriptor(buffer)
  case ('neighbours', 'own')
    ! A real buffer may have its data anywhere too, at their distance from it.
    call MPI_Get_address(buffer, start, error)
    if (what == 'own') place = MPI_Aint_diff(place(1), start)
    call MPI_Dist_graph_create_adjacent(MPI_COMM_SELF, 1, [0], [1], 1, [0], [1], MPI_INFO_NULL, .false., ring, error)
    call MPI_Neighbor_alltoallw(y, [1], [0_MPI_ADDRESS_KIND], [MPI_INTEGER], buffer, [1], place, [MPI_INTEGER], ring, error)
  end select
end subroutine

subroutine fetch_by_descriptor(buffer)
  use mpi_f08
  use state
  integer :: buffer(1)
  call MPI_Allgather(y, 1, MPI_INTEGER, buffer, 1, MPI_Datatype(absolute), MPI_COMM_SELF)
end subroutine
