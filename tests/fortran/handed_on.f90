! The program for hands_on.f90. With two ranks, adding up twice gives 4.
program handed_on
  use mpi_f08
  interface
    subroutine add_up(x) bind(c)
      real(8) :: x
    end subroutine
  end interface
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
