! The assignment never sets the array's span, so the pointer takes its stride from what had lain on the stack.
program model
  use mpi_f08
  implicit none

  call MPI_Init()
  call litter
  call sum_up
  call MPI_Finalize()
contains
  subroutine litter
    integer(8) :: words(500)
    words = transfer(16_8, 0_8)
  end subroutine

  subroutine sum_up
    real(8) :: given(3) = [1, 2, 3], sums(3)
    real(8), allocatable :: packed(:)
    real(8), allocatable, target :: x(:)
    real(8), pointer :: alias(:)

    packed = pack(given, given > 0)
    call move_alloc(packed, x)
    alias => x
    call MPI_Allreduce(alias, sums, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
    print *, merge('right', 'wrong', all(sums == 2 * given)), sums
  end subroutine
end program
