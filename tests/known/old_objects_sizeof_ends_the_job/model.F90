program model
  use mpi
  implicit none
  real(8) :: x(3) = 0
  integer :: n
  integer :: rank, e
  call MPI_Init(e)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, e)
  call MPI_Sizeof(x, n, e)
  call expect([n], [8])
  call MPI_Finalize(e)
contains
  subroutine expect(got, wanted)
    integer, intent(in) :: got(:), wanted(:)
    if (all(got == wanted)) print '(a)', 'right'
    if (any(got /= wanted)) print '(a, *(1x, i0))', 'wrong:', got
  end subroutine
end program
