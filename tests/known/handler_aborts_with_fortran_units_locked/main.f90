program main
  use mpi_f08
  call MPI_Init()
  write (10, '(a)') 'line'
  write (11, '(a)') 'line'
  call arm()
  call flush()
end program
