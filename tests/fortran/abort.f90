! Says why in a log, which Fortran buffers, and aborts. With a second argument it does so inside an output statement.
program aborts
  use mpi_f08
  implicit none
  character(len=4096) :: path
  integer :: log
  call MPI_Init()
  call get_command_argument(1, path)
  open (newunit=log, file=path)
  write (log, '(a)') 'blew up'
  if (command_argument_count() == 2) print *, give_up()
  log = give_up()
contains
  integer function give_up()
    call MPI_Abort(MPI_COMM_WORLD, 3, give_up)
  end function
end program
