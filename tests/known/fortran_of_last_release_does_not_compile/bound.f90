module types
  type settings
    integer :: values(4)
  contains
    procedure, nopass :: describe
  end type
contains
  subroutine describe()
  end subroutine
end module

program bound
  use types
  include 'mpif.h'
  type(settings) :: s
  integer :: error, rank, x(4)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  x = rank + 1
  s%values = x
  call MPI_Bcast(s, 16, MPI_BYTE, 0, MPI_COMM_WORLD, error)
  x = s%values
  if (all(x == 1)) print *, "right"
  call MPI_Finalize(error)
end program
