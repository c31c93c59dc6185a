! Units in the resilient loop, for a compiler whose runtime the library does not know. With an argument, one is opened too early.
module series
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  interface
    integer(c_int) function system(command) bind(c)
      import
      character(kind=c_char) :: command(*)
    end function
  end interface
contains
  subroutine model()
    integer :: unit
    open (newunit=unit, file='series', access='stream', form='formatted')
    write (unit, '(a)') 'committed'
    call MPIX_Checkpoint_commit()
    if (system('grep -q committed series' // c_null_char) /= 0) error stop 'the commit has not written the record'
  end subroutine
end module

program other_units
  use series
  implicit none
  call MPI_Init()
  open (10, file='/dev/null')
  open (11, status='scratch')
  if (command_argument_count() > 0) open (12, file='early')
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
  print '(a)', 'passed'
end program
