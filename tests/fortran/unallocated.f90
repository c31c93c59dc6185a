! The library, hidden_sum.f90, may pass a null for MPI_IN_PLACE. This program's own null is a sum without input.
program unallocated
  implicit none
  include 'mpif.h'
  interface
    subroutine add_up(x) bind(c)
      real(8) :: x
    end subroutine
  end interface
  real(8) :: x = 1
  real(8), allocatable :: forgotten(:)
  integer :: error
  call MPI_Init(error)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  call add_up(x)
  call MPI_Allreduce(forgotten, x, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_SELF, error)
  print '(i0, 1x, a)', nint(x), trim(merge('accepted', 'refused ', error == MPI_SUCCESS))
  call MPI_Finalize(error)
end program
