! Fortran 95, but for what the preprocessor adds.
program standards
  use mpi
  implicit none
  real, pointer :: depths(:)
  integer :: error
  call MPI_Init(error)
  allocate (depths(2))
  depths = 1
  call MPI_Allreduce(MPI_IN_PLACE, depths, 2, MPI_REAL, MPI_SUM, MPI_COMM_WORLD, error)
  call check(all(depths == 2), 'the sum')
#ifdef FOLLOWED
  if (depths(1) < 0) call MPIX_Checkpoint_protect('depths', depths, error)
#endif
  call finish
end program
