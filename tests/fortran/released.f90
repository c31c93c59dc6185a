! Makes the call that its argument names as an object file of the last release does. It uses none of today's bindings.
program released
  implicit none
  interface
    subroutine sizeof_by_module(x, size, error) bind(c, name='mpi_sizeof_')
      type(*), intent(in) :: x(..)
      integer, intent(out) :: size, error
    end subroutine
  end interface
  ! That release gave MPI_REAL this value whether a flag had widened reals to 8 bytes or to 16.
  integer, parameter :: MPI_REAL = int(z'31a'), MPI_COMM_SELF = int(z'102')
  type point
    integer :: x(3)
  end type
  real(8) :: x(3) = 0
  real(4) :: narrow(3) = 0
  integer :: sizes(5) = 0, vector, error
  character(20) :: what
  call MPI_Init(error)
  call get_command_argument(1, what)
  select case (what)
  case ('sizeof')
    call sizeof_by_module(x, sizes(1), error)
    call sizeof_by_module(1_2, sizes(2), error)
    call sizeof_by_module((1._10, 1._10), sizes(3), error)
    call sizeof_by_module(what, sizes(4), error)
    call sizeof_by_module(point(1), sizes(5), error)
  case ('bare_sizeof')
    call PMPI_Sizeof(x, sizes(1), error)
  case ('size')
    call MPI_Type_size(MPI_REAL, sizes(1), error)
  case ('size_after_a_buffer')
    call broadcast(x, 3, MPI_REAL)
    call MPI_Type_size(MPI_REAL, sizes(1), error)
  case ('narrow_vector', 'wide_vector', 'size_of_a_vector')
    call MPI_Type_vector(2, 1, 2, MPI_REAL, vector, error)
    call MPI_Type_commit(vector, error)
    if (what == 'narrow_vector') call broadcast(narrow, 1, vector)
    if (what == 'wide_vector') call broadcast(x, 1, vector)
    call MPI_Type_size(vector, sizes(1), error)
  case ('both', 'size_after_both')
    call broadcast(x, 3, MPI_REAL)
    call broadcast(narrow, 3, MPI_REAL)
    if (what == 'size_after_both') call MPI_Type_size(MPI_REAL, sizes(1), error)
  case ('pack_size')
    call MPI_Pack_size(1, MPI_REAL, MPI_COMM_SELF, sizes(1), error)
  end select
  print '(*(i0, :, 1x))', pack(sizes, sizes /= 0)
  call MPI_Finalize(error)
contains
  subroutine broadcast(x, count, datatype)
    type(*) :: x(..)
    integer :: count, datatype
    interface
      subroutine MPI_Bcast_ts(buffer, count, datatype, root, comm, error)
        type(*) :: buffer(..)
        integer :: count, datatype, root, comm, error
      end subroutine
    end interface
    call MPI_Bcast_ts(x, count, datatype, 0, MPI_COMM_SELF, error)
  end subroutine
end program
