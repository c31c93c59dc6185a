! A library for tests/programs/plugins.c, on two ranks. Rank 1 receives into static variables that are still zero.
subroutine add_up(x) bind(c)
  include 'mpif.h'
  real(8) :: x, shares(2), own(2)
  real(8), save :: share(2), pair(2)
  integer :: error, rank, second
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Type_create_indexed_block(1, 1, [1], MPI_DOUBLE_PRECISION, second, error)
  call MPI_Type_commit(second, error)
  shares = 3
  if (rank == 0) then
    call MPI_Scatter(shares, 1, MPI_DOUBLE_PRECISION, own, 1, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, error)
    share = own
    pair(2) = 1
  else
    call MPI_Scatter(shares, 1, MPI_DOUBLE_PRECISION, share, 1, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, error)
  end if
  call MPI_Bcast(pair, 1, second, 0, MPI_COMM_WORLD, error)
  x = share(1) + pair(2)
end subroutine
