! A table of sources is opened before the loop. Each pass reads all of it, and forgets to rewind. Rank 1 crashes once.
program sources
  use mpi_f08
  implicit none
  call MPI_Init()
  if (command_argument_count() == 0) then
    open (10, file='sources', status='old')
  else
    open (10, file='sources', status='old', action='read')
  end if
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step, level
    integer :: rank, source, inflow, status
    logical :: is_spare
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPIX_Is_replacement(is_spare)
    inflow = 0
    do
      read (10, *, iostat=status) source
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
