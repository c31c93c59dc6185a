! Sums an array that an assignment has allocated. The other buffer makes the file one that wants C descriptors.
program assigned
#include "binding.inc"
  real(8) :: given(3) = [1, 2, 3], sums(3)
  real(8), allocatable, save :: x(:)
#ifdef QUAD
  real(16) :: other(1)
#else
  real(8), pointer :: other(:)
#endif
  integer :: error

  call MPI_Init(error)
#ifdef QUAD
  other = 1
  call MPI_Allreduce(MPI_IN_PLACE, other, 1, MPI_REAL16, MPI_SUM, MPI_COMM_WORLD, error)
#else
  allocate (other(1), source=1d0)
  call MPI_Allreduce(MPI_IN_PLACE, other, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, error)
#endif
  x = pack(given, given > 0)
  call MPI_Allreduce(WHOLE, sums, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, error)
  call check(all(sums == 2 * given) .and. all(other == 2), 'the sums')
  call finish
end program
