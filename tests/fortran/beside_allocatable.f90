! Whole allocatable arrays do not cost their file the C descriptors that floats%depth needs. gfortran never sets the strides' unit of `wet`.
program beside_allocatable
  use mpi_f08
  implicit none
  type float
    integer :: id
    real :: depth
  end type
  type(float), asynchronous :: floats(6)
  type(MPI_Request) :: request
  integer, allocatable, save :: wet(:), grid(:, :), got(:, :)
  integer :: rank, i

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  wet = pack([(i + rank, i=1, 8)], [(mod(i, 2) == 0, i=1, 8)])
  call MPI_Bcast(wet, 4, MPI_INTEGER, 0, MPI_COMM_WORLD)
  grid = spread(wet, 2, 3)
  got = cshift(grid, 1)
  call MPI_Sendrecv(grid, 12, MPI_INTEGER, 0, 0, got, 12, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE)
  floats = [(float(rank, 10 * i + rank), i=1, 6)]
  call MPI_Ibcast(floats%depth, 6, MPI_REAL, 0, MPI_COMM_WORLD, request)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  call check(all(wet == [2, 4, 6, 8]) .and. all(got == grid), 'the allocatable arrays')
  call check(all(floats%depth == [(10 * i, i=1, 6)]) .and. all(floats%id == rank), 'the floats')
  call finish
end program
