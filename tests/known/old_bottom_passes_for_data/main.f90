program main
  implicit none
  include 'mpif.h'
  real(8), volatile :: x = 0, y = 3
  integer(MPI_ADDRESS_KIND) :: place(1)
  integer :: absolute, error
  call MPI_Init(error)
  call MPI_Get_address(x, place(1), error)
  call MPI_Type_create_hindexed(1, [1], place, MPI_DOUBLE_PRECISION, absolute, error)
  call MPI_Type_commit(absolute, error)
  print '(a)', 'calling'
  flush (6)
  call fetch(absolute, y)
  if (y == x) print '(a)', 'exact'
  call MPI_Finalize(error)
end program

subroutine gather(buffer, datatype, y)
  include 'mpif.h'
  integer :: buffer, datatype, error
  real(8) :: y
  call MPI_Allgather(y, 1, MPI_DOUBLE_PRECISION, buffer, 1, datatype, MPI_COMM_SELF, error)
end subroutine
