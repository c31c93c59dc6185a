! The second sum has no input, and must be refused.
program main
  implicit none
  include 'mpif.h'
  real(8) :: x = 1
  real(8), allocatable :: forgotten(:)
  integer :: error
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  call add_up(x)
  call MPI_Allreduce(forgotten, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
  print '(a)', merge('accepted', 'refused ', error == MPI_SUCCESS)
  call MPI_Finalize(error)
end program
