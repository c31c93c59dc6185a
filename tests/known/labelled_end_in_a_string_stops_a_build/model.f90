program model
  use mpi
  implicit none
  integer :: error, values(2) = 1

  call MPI_Init(error)
  print *, 'the old code had &
    &x = 1; 20 end if'
  if (error == 0) then
    goto 10; 10 end if
  call MPI_Bcast(values, 2, MPI_INTEGER, 0, MPI_COMM_WORLD, error)
  call MPI_Finalize(error)
end program
