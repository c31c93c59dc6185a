! use mpi.
program with_module
  use mpi
  implicit none
  include 'basics.inc'
  call MPI_Sizeof(pair, length, ierror)
  call check(length == 8, 'sizeof')
  call MPI_Comm_size(ierror=ierror, size=got, comm=MPI_COMM_SELF)
  call check(got == 1, 'keywords')
  select case (MPI_COMBINER_STRUCT)
  case (MPI_COMBINER_HVECTOR_INTEGER, MPI_COMBINER_HINDEXED_INTEGER, MPI_COMBINER_STRUCT_INTEGER)
    call check(.false., 'the removed combiners')
  end select
  call finish
end program
