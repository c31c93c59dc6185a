program model
#ifdef MODULE
  use mpi
#else
  include 'mpif.h'
#endif
  integer :: error, rank
  integer(8) :: address
  double precision, volatile :: level(8)
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  level = rank + 1
  address = loc(level)
#ifdef CONTROL
  call MPI_Bcast(level, 8, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, error)
#else
  call MPI_Bcast(%val(address), 8, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, error)
#endif
  if (all(level == 1)) print '(a)', 'right'
  call MPI_Finalize(error)
end program
