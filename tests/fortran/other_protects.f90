! Under another compiler than gfortran, a copy that is protected and then freed ends the job before any commit.
program other_protects
  implicit none
  include 'mpif.h'
  integer :: ierror
  external :: model
  call MPI_Init(ierror)
  call MPIX_Run_resilient(model, ierror)
  call MPI_Finalize(ierror)
end program

subroutine model()
  implicit none
  include 'mpif.h'
  integer, allocatable :: heat(:), other(:)
  integer :: ierror
  allocate (heat(1000), source=7)
  call MPIX_Checkpoint_protect('heat', heat + 1, 1000, MPI_INTEGER, ierror)
  allocate (other(1000), source=0)
  call MPIX_Checkpoint_commit(ierror)
end subroutine
