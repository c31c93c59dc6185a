! A reduction in a file whose real(10) MPI never sees.
real(10) function ranks()
  implicit none
  include 'mpif.h'
  integer :: error, total, one = 1
  call MPI_Allreduce(one, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  ranks = total
end function
