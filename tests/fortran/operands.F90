! Sums an allocatable array of KIND by the datatype that the argument names. The file gives no MPI_Allreduce an operand of OTHER.
! A sum of scalars comes first, unless ONLY_ARRAY is defined.
program operands
#include "binding.inc"
  HANDLE(MPI_Datatype) :: datatype
  real(KIND), allocatable :: x(:)
  real(KIND) :: total
  real(OTHER) :: y = 1
  character(20) :: what
  integer :: error, positives

  call MPI_Init(error)
  x = [1, 2]
  call MPI_Type_create_f90_real(precision(y), MPI_UNDEFINED, datatype, error)
  call MPI_Reduce_local(2 * y, y, 1, datatype, MPI_SUM, error)
  call MPI_Allreduce(count(x > 0), positives, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  call get_command_argument(1, what)
  datatype = MPI_REAL16
  if (what == 'long_double') datatype = MPI_LONG_DOUBLE
  if (what == 'matched') call MPI_Type_match_size(MPI_TYPECLASS_REAL, 16, datatype, error)
#ifndef ONLY_ARRAY
  call MPI_Allreduce(sum(x), total, 1, datatype, MPI_SUM, MPI_COMM_WORLD, error)
  call check(total == 6, 'the sum of scalars')
#endif
  call MPI_Allreduce(MPI_IN_PLACE, x, 2, datatype, MPI_SUM, MPI_COMM_WORLD, error)
  call check(y == 3 .and. positives == 4 .and. all(x == [2, 4]), 'the sums')
  call finish
end program
