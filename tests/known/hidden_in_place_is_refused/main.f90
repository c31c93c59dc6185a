! With two ranks the sum is 2.
program main
  use mpi_f08
  real(8) :: x = 1
  call MPI_Init()
  call add_up(x)
  print '(a, i0)', 'sum ', nint(x)
  call MPI_Finalize()
end program

subroutine global_sum(from, to)
  use mpi_f08
  real(8) :: from, to
  call MPI_Allreduce(from, to, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD)
end subroutine
