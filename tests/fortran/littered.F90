! Sums a local array that an assignment has allocated. Its descriptor keeps the LITTER that was on the stack.
program littered
  use mpi_f08
  implicit none
  real(8), target :: given(3) = [1, 2, 3]
  real(8), pointer :: alias(:)

  call MPI_Init()
#ifdef BESIDE_A_POINTER
  ! This gets the file C descriptors.
  alias => given
  call MPI_Bcast(alias, 3, MPI_REAL8, 0, MPI_COMM_WORLD)
#endif
  call litter
  call sum_packed
  call finish
contains
  subroutine litter
    integer(8) :: words(500)
    words = transfer(LITTER, 0_8)
  end subroutine

  subroutine sum_packed
    real(8), allocatable :: x(:)
    x = pack(given, given > 0)
#ifdef BESIDE_A_POINTER
    call MPI_Allreduce(MPI_IN_PLACE, x, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
#else
    call add_up(x)
#endif
    call check(all(x == 2 * given), 'the sums')
  end subroutine

#ifndef BESIDE_A_POINTER
  subroutine add_up(x)
    type(*) :: x(:)
    call MPI_Allreduce(MPI_IN_PLACE, x, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
  end subroutine
#endif
end program
