! Units in the resilient loop, for a compiler whose runtime the library does not know. It commits from Fortran and from C.
! With an argument, a unit is opened too early. If DRIVER is set, the loop is called from C.
module series
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  interface
    integer(c_int) function system(command) bind(c)
      import
      character(kind=c_char) :: command(*)
    end function
    subroutine run_from_c(model) bind(c)
      import
      type(c_funptr), value :: model
    end subroutine
    subroutine commit_from_c() bind(c)
    end subroutine
  end interface
contains
  subroutine model() bind(c)
    integer :: unit
    integer, target, save :: step
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    open (newunit=unit, file='series', access='stream', form='formatted')
    open (1000000, file='.//far')
    write (unit, '(a)') 'from Fortran'
    call MPIX_Checkpoint_commit()
    if (system('grep -q Fortran series' // c_null_char) /= 0) error stop 'the commit has not written the record'
    write (unit, '(a)') 'from C'
    write (1000000, '(a)') 'from C'
    call commit_from_c()
    if (system('grep -q C series && grep -q C far' // c_null_char) /= 0) error stop 'the commit from C has not written the records'
  end subroutine

  subroutine model_for_fortran()
    call model
  end subroutine
end module

program other_units
  use series
  implicit none
  integer :: lacks_driver
  call get_environment_variable('DRIVER', status=lacks_driver)
  call MPI_Init()
  open (10, file='/dev/null')
  open (11, status='scratch')
  if (command_argument_count() > 0) open (12, file='early')
  if (lacks_driver == 0) call run_from_c(c_funloc(model))
  if (lacks_driver /= 0) call MPIX_Run_resilient(model_for_fortran)
  call MPI_Finalize()
  print '(a)', 'passed'
end program
