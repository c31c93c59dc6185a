! Sums through a pointer to an array that an assignment has allocated. gfortran 12 gives the pointer strides of 0 bytes.
program aliased
  use mpi_f08
  implicit none
  real(8) :: given(3) = [1, 2, 3], sums(3)
  real(8), allocatable, save :: packed(:)
  real(8), allocatable, target :: x(:)
  real(8), pointer :: alias(:)

  call MPI_Init()
  packed = pack(given, given > 0)
  call move_alloc(packed, x)
  alias => x
  call MPI_Allreduce(alias, sums, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
  call check(all(sums == 2 * given), 'the sums')
  call finish
end program
