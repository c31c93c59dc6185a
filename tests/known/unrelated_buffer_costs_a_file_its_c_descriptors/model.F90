#if !CONTROL
! Never called.
subroutine share(x)
  use mpi_f08
#if SECTION
  real(8), allocatable :: x(:, :)
  call MPI_Bcast(x(1, :), size(x, 2), MPI_REAL8, 0, MPI_COMM_WORLD)
#else
  type(*) :: x(:)
  call MPI_Bcast(x, size(x), MPI_REAL8, 0, MPI_COMM_WORLD)
#endif
end subroutine
#endif

program main
  use mpi_f08
  implicit none
  type cell
    real(8) :: depth, salt
  end type
  type(cell), asynchronous :: cells(4)
  type(MPI_Request) :: request
  integer :: rank
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  cells = cell(rank + 1, 9)
  call MPI_Ibcast(cells%depth, 4, MPI_REAL8, 0, MPI_COMM_WORLD, request)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  if (all(cells%depth == 1 .and. cells%salt == 9)) print '(a)', 'exact'
  call MPI_Finalize()
end program
