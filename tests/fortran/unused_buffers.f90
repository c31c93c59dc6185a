! A library for tests/programs/plugins.c, on two ranks. It passes a static zero for buffers that the calls do not use.
subroutine add_up(x) bind(c)
  include 'mpif.h'
  integer, parameter :: far = 1000, undefined = 123456789
  real(8) :: x, whole(2 * far)
  real(8), save :: dummy(1)
  integer :: error, rank, last
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Type_create_subarray(1, [far], [1], [far - 1], MPI_ORDER_FORTRAN, MPI_DOUBLE_PRECISION, last, error)
  call MPI_Type_commit(last, error)
  call MPI_Bcast(dummy, 0, last, 0, MPI_COMM_WORLD, error)
  if (rank == 0) then
    call MPI_Gather(x, 1, MPI_DOUBLE_PRECISION, whole, 1, last, 0, MPI_COMM_WORLD, error)
    whole([far, 2 * far]) = 2 * (whole(far) + whole(2 * far))
    call MPI_Scatter(whole, 1, last, x, 1, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, error)
  else
    call MPI_Gather(x, 1, MPI_DOUBLE_PRECISION, dummy, 1, last, 0, MPI_COMM_WORLD, error)
    call MPI_Scatter(dummy, 1, undefined, x, 1, MPI_DOUBLE_PRECISION, 0, MPI_COMM_WORLD, error)
  end if
end subroutine
