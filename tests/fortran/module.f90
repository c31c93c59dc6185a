! use mpi.
program with_module
  use mpi
  implicit none
  include 'basics.inc'
  call MPI_Sizeof(pair, length, ierror)
  call check(length == 8, 'sizeof')
  call MPI_Comm_size(ierror=ierror, size=got, comm=MPI_COMM_SELF)
  call check(got == 1, 'keywords')
  call finish
end program
