! early_units STATUS POSITION HABIT [STEP]: rank 0 opens `series` so before the loop and writes a header. It adds a line in each step, and
! each pass `skips` the lines that are done. Or it `publishes` a line after each confirmed commit. Rank 1 crashes once, at STEP (17).
program early_units
  use mpi_f08
  implicit none
  integer, save :: unit, rank, fatal_step = 17
  character(12), save :: status, position, habit, word
  call get_command_argument(1, status)
  call get_command_argument(2, position)
  call get_command_argument(3, habit)
  call get_command_argument(4, word)
  if (word /= '') read (word, *) fatal_step
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  if (rank == 0) open (newunit=unit, file='series', status=status, position=position)
  if (rank == 0) write (unit, '(a)') 'head'
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step
    integer :: line
    logical :: is_again
    call MPIX_Is_replacement(is_again)
    step = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    if (rank == 0 .and. habit == 'skips') then
      rewind (unit)
      do line = 0, step
        read (unit, *)
      end do
    end if
    do while (step < 30)
      call MPI_Barrier(MPI_COMM_WORLD)
      step = step + 1
      if (rank == 0 .and. habit == 'skips') write (unit, '(i0)') step
      if (mod(step, 5) == 0) then
        call MPIX_Checkpoint_commit()
        if (rank == 0 .and. step == 25) call check_flushed()
        call MPIX_Checkpoint_wait()
        if (rank == 0 .and. habit == 'publishes') write (unit, '(i0)') step
        if (rank == 0 .and. habit == 'publishes') flush (unit)
      end if
      if (step == fatal_step .and. rank == 1 .and. .not. is_again) call kill(getpid(), 9)
    end do
  end subroutine

  subroutine check_flushed()
    integer :: code
    call execute_command_line('grep -qx 20 series', exitstat=code)
    if (code /= 0) error stop 'a commit has missed the unit'
  end subroutine
end program
