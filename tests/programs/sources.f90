! Rank 0 reads a table of sources to its end in each pass, from the unit that the first argument names. Those from 11 on are opened before the loop.
! Units 11 and 12 have stream access, and it says where. Of unit 13 it reads one line, and then another program appends one.
! With 14, it only reads a line of standard input before the loop, and one after it.
! With a second argument, it rewinds first. Rank 1 crashes once.
program sources
  use mpi_f08
  implicit none
  integer, save :: unit
  character(8) :: word
  call MPI_Init()
  call get_command_argument(1, word)
  read (word, *) unit
  if (unit == 13) open (unit, file='sources', status='old')
  if (unit == 11) open (unit, file='sources', access='stream', form='formatted', action='read')
  if (unit == 12) open (unit, file='sources', access='stream', action='read')
  if (unit == 14) read *, word
  call MPIX_Run_resilient(model)
  if (unit == 14) read *, word
  print '(2a)', 'last ', word
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step, level
    integer :: rank, source, inflow, status
    logical :: is_spare
    character :: digit
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPIX_Is_replacement(is_spare)
    if (command_argument_count() == 2) rewind (unit)
    call MPI_Barrier(MPI_COMM_WORLD)
    inflow = 0
    if (unit == 11) read (unit, *, pos=1) inflow
    if (unit == 12) read (unit, pos=1) digit
    if (unit == 12) read (digit, *) inflow
    if (unit == 13) read (unit, *, iostat=status) inflow
    if (unit == 13 .and. rank == 0) call execute_command_line('echo 5 >> sources')
    if (unit == 14) call execute_command_line('touch begun; sleep 1')
    do while (rank == 0 .and. unit < 12)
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
