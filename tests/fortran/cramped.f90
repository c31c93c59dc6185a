! Run under a limit on its address space that leaves no room for a copy of a row. The array is never touched.
program cramped
  use mpi_f08
  integer, parameter :: length = 250000000
  real(8), allocatable :: u(:, :)
  call MPI_Init()
  allocate (u(2, length))
  call MPI_Alltoall(u(1, :), length, MPI_REAL8, u(2, :), length, MPI_REAL8, MPI_COMM_SELF)
  call MPI_Finalize()
end program
