! The library's sum has no input, and must be refused.
program main
  implicit none
  include 'mpif.h'
  real(8) :: x = 1
  integer :: error
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  call add_up(x, error)
  print '(a)', merge('accepted', 'refused ', error == MPI_SUCCESS)
  call MPI_Finalize(error)
end program
