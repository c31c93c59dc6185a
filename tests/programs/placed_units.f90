! Rank 0 writes in each step to a unit that the set-up has opened. Rank 1 crashes once, unless `fault` is there.
!
!   counts    a stream that it may only write has the count of its records at its start
!   prints    the same for a formatted one, with no count
!   inquires  it asks where a stream stands, and writes there
!   recalls   it reads back an earlier record of a direct-access file
!   trails    it writes each record of such a file after the step's commit
program placed_units
  use mpi_f08
  implicit none
  character(8), save :: habit
  integer, save :: rank
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call get_command_argument(1, habit)
  if (rank /= 0) habit = ''
  select case (habit)
  case ('counts'); open (10, file='series', status='replace', access='stream', action='write')
  case ('prints'); open (10, file='series', status='replace', access='stream', action='write', form='formatted')
  case ('inquires'); open (10, file='series', status='replace', access='stream')
  case ('recalls', 'trails'); open (10, file='series', status='replace', access='direct', recl=4)
  end select
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step
    integer :: old, place, status
    step = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    do while (step < 40)
      call MPI_Barrier(MPI_COMM_WORLD)
      step = step + 1
      old = 0
      select case (habit)
      case ('counts')
        write (10, pos=1) step
        write (10, pos=4 * step + 1) -step
      case ('prints')
        write (10, '(i2)', pos=3 * step - 2) step
      case ('inquires')
        inquire (10, pos=place)
        write (10, pos=place) step
      case ('recalls')
        if (step > 12) read (10, rec=step - 12) old
        write (10, rec=step) step + old
      end select
      if (step == 27 .and. rank == 1) then
        open (99, file='fault', status='new', iostat=status)
        if (status == 0) call kill(getpid(), 9)
      end if
      if (mod(step, 10) == 0) call MPIX_Checkpoint_commit()
      if (mod(step, 10) == 0) call MPIX_Checkpoint_wait()
      if (habit == 'trails') write (10, rec=step) step
    end do
  end subroutine
end program
