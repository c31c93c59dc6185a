! What the Fortran tests share. These are external procedures, so that each test chooses its own binding.

subroutine check(holds, what)
  use mpi
  implicit none
  logical, intent(in) :: holds
  character(len=*), intent(in) :: what
  integer :: ierror
  if (holds) return
  print '(2a)', 'FAILED: ', what
  flush (6)
  call PMPI_Abort(MPI_COMM_WORLD, 1, ierror)
end subroutine

! Each rank says when it has passed, so that a lost rank cannot look like success.
subroutine finish
  use mpi_f08
  implicit none
  integer :: rank, ranks
  call PMPI_Comm_rank(MPI_COMM_WORLD, rank)
  call PMPI_Comm_size(MPI_COMM_WORLD, ranks)
  call MPI_Finalize()
  print '(a, i0, a, i0, a)', 'rank ', rank, ' of ', ranks, ' passed'
end subroutine
