! Rank 0 reads a table of sources to its end in each pass, from the unit that the first argument names. Unit 10 is opened before the loop.
! With a second argument, it rewinds first. Rank 1 crashes once.
program sources
  use mpi_f08
  implicit none
  integer, save :: unit
  character(8) :: word
  call MPI_Init()
  call get_command_argument(1, word)
  read (word, *) unit
  if (unit == 10) open (unit, file='sources', status='old')
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step, level
    integer :: rank, source, inflow, status
    logical :: is_spare
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPIX_Is_replacement(is_spare)
    if (command_argument_count() == 2) rewind (unit)
    inflow = 0
    do while (rank == 0)
      read (unit, *, iostat=status) source
      if (status /= 0) exit
      inflow = inflow + source
    end do
    step = 0
    level = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    call MPIX_Checkpoint_protect('level', level, 1, MPI_INTEGER)
    do while (step < 30)
      call MPI_Barrier(MPI_COMM_WORLD)
      step = step + 1
      level = level + inflow
      if (mod(step, 10) == 0) call MPIX_Checkpoint_commit()
      if (step == 25 .and. rank == 1 .and. .not. is_spare) call kill(getpid(), 9)
    end do
    if (rank == 0) print '(a,i0)', 'level ', level
  end subroutine
end program
