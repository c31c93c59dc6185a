! Crashes, with a line that it has not flushed, once crasher.c has staged what the argument names.
program crasher
  use mpi
  implicit none
  interface
    subroutine stage_and_crash(mishap) bind(c)
      character :: mishap(*)
    end subroutine
  end interface
  character(32) :: mishap
  character(4096) :: log
  integer :: error

  call MPI_Init(error)
  call get_command_argument(1, mishap)
  call get_command_argument(2, log)
  open (10, file=log)
  write (10, '(a)') 'line'
  call stage_and_crash(trim(mishap)//char(0))
end program
