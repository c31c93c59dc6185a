! The datatype is that of real(16), which has the same size.
program extended_sum
  use mpi
  implicit none
  real(10) :: x(2) = [1.5, 2.5]
  integer :: error, datatype
  call MPI_Init(error)
  call MPI_Type_match_size(MPI_TYPECLASS_REAL, storage_size(x) / 8, datatype, error)
  call MPI_Allreduce(MPI_IN_PLACE, x, 2, datatype, MPI_SUM, MPI_COMM_WORLD, error)
  print '(a)', merge('right', 'wrong', all(x == [3, 5]))
  call MPI_Finalize(error)
end program
