! As written for Open MPI's ULFM: it uses the module of extensions, and compares an error code with a class.
program extensions
#ifdef F08
  use mpi_f08
  use mpi_f08_ext
#else
  use mpi
  use mpi_ext, only: MPIX_Comm_revoke, MPIX_ERR_REVOKED
#endif
  implicit none
  integer :: code

  call MPI_Init(code)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, code)
  call MPIX_Comm_revoke(MPI_COMM_WORLD, code)
  call MPI_Barrier(MPI_COMM_WORLD, code)
  print '(l1)', code == MPIX_ERR_REVOKED
  call MPI_Finalize(code)
end program
