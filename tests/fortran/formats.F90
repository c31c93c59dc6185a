! Sums reals of DIGITS digits, by the datatype that the argument names. OTHER adds a right sum of another kind.
program formats
#include "binding.inc"
  HANDLE(MPI_Datatype) :: datatype
  real(selected_real_kind(DIGITS)) :: x(2) = 1.5
#ifdef OTHER
  complex(selected_real_kind(OTHER)) :: z = (1, 2)
#endif
  character(20) :: what
  integer :: error

  call MPI_Init(error)
#ifdef OTHER
  call MPI_Type_create_f90_complex(OTHER, MPI_UNDEFINED, datatype, error)
  call MPI_Allreduce(MPI_IN_PLACE, z, 1, datatype, MPI_SUM, MPI_COMM_WORLD, error)
  call check(z == (2, 4), 'the other kind')
#endif
  call get_command_argument(1, what)
  select case (what)
  case ('selected')
    call MPI_Type_create_f90_real(DIGITS, MPI_UNDEFINED, datatype, error)
  case ('matched')
    call MPI_Type_match_size(MPI_TYPECLASS_REAL, storage_size(x) / 8, datatype, error)
  case ('long_double')
    datatype = MPI_LONG_DOUBLE
  end select
  ! Bytes that are only moved have no format.
  call MPI_Bcast(x, 2, MPI_REAL16, 0, MPI_COMM_WORLD, error)
  call MPI_Allreduce(MPI_IN_PLACE, x, 2, datatype, MPI_SUM, MPI_COMM_WORLD, error)
  call check(all(x == 3), 'the sum')
  call finish
end program
