! Sums an array that an assignment has allocated, through a dummy type(*). The pointer makes the file one that wants C descriptors.
program untyped
  use mpi_f08
  implicit none
  real(8) :: given(3) = [1, 2, 3]
  real(8), allocatable, save :: x(:)
  real(8), pointer :: sums(:)

  call MPI_Init()
  allocate (sums(3))
  x = pack(given, given > 0)
  call add_up(x)
  call check(all(sums == 2 * given), 'the sums')
  call finish
contains
  subroutine add_up(part)
    type(*) :: part(:)
    call MPI_Allreduce(part, sums, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
  end subroutine
end program
