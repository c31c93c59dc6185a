! Valid calls that look like some which are refused.
program lookalikes
  use mpi_f08
  implicit none
  type names
    character(:), allocatable :: values(:)
  end type
  type field
    real(8) :: values(4)
    type(MPI_Request), pointer :: requests(:)
  end type
  type(field), asynchronous, target :: salt
  real(8), asynchronous :: from_zero(0:*)
  pointer (address, from_zero)
  integer :: rank
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  salt%values = rank
  call MPI_Bcast(salt%values(2:3), 2, MPI_REAL8, 0, MPI_COMM_WORLD)
  call check(all(salt%values == [rank, 0, 0, rank]), 'reals with the name of some strings')

  allocate (salt%requests(1))
  address = loc(salt%values)
  call MPI_Ibcast(from_zero, 1, MPI_REAL8, 0, MPI_COMM_WORLD, salt%requests(1))
  associate (requests => salt%requests)
    call MPI_Waitall(1, requests, MPI_STATUSES_IGNORE)
  end associate
  call check(all(salt%values == [0, 0, 0, rank]), 'a Cray pointee from 0')
  call finish
end program
