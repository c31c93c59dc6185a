! Sums reals of KIND through any_sum.f90. With MATCHED, MPI_Type_match_size gives the datatype.
program generic
  use any_sum
#include "binding.inc"
  real(KIND) :: x(2) = 1.5
  integer :: error, datatype = MPI_REAL16

  call MPI_Init(error)
#ifdef MATCHED
  call MPI_Type_match_size(MPI_TYPECLASS_REAL, storage_size(x) / 8, datatype, error)
#endif
  call global_sum(x, datatype)
  call check(all(x == 3), 'the sum')
  call finish
end program
