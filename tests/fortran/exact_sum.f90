! The interior of a field with a halo is a section with gaps.
program exact_sum
  use mpi_f08
  implicit none
  real(8) :: field(0:3, 0:2), total
  integer :: ranks
  call MPI_Init()
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  field = 7
  field(1:2, 1:2) = reshape([1d100, 1d0, -1d100, 0.5d0], [2, 2])
  call MPIX_Exact_sum(field(1:2, 1:2), 4, MPI_DOUBLE_PRECISION, total, MPI_COMM_WORLD)
  call check(total == 1.5d0 * ranks, 'the sum')
  call finish
end program
