! The variable `total` is never given to MPI.
program main
  use mpi_f08
  implicit none
  real(16), allocatable :: x(:)
  real(KIND) :: total
  type(MPI_Datatype) :: quad
  call MPI_Init()
  x = [1, 2]
  call MPI_Type_match_size(MPI_TYPECLASS_REAL, 16, quad)
  call MPI_Allreduce(MPI_IN_PLACE, x, 2, quad, MPI_SUM, MPI_COMM_WORLD)
  total = sum(x)
  if (total == 6) print '(a)', 'right'
  call MPI_Finalize()
end
