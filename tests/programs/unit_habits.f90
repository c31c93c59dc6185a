! Rank 0 has the sources 1 to 4 on a unit from before the loop, and reads them to the end. Rank 1 crashes once.
! The arguments are a habit, and the unit's action, form and access. With only a habit, the unit is standard input, after a header.
!
!   again    reads in each pass
!   cycles   the same, and rewinds if it finds nothing
!   reopens  the same, and closes and opens the unit if it finds nothing
!   rewinds  rewinds and reads in each pass
!   appends  reads at step 0, and adds a source as the last pass ends
!   closes   reads at step 0, and closes the unit as the last pass ends
!   sips     reads one source in each pass
!   discards opens a unit on /dev/null in each pass, and unit 6 on a file
!   mumbles  reads one source at step 0, and writes no characters in each step
!   namelist looks for a namelist in each pass
module habits
  use mpi_f08
  implicit none
  character(12) :: habit, action, form, access
  integer :: rank, unit = 5
contains
  subroutine connect(action)
    character(*), intent(in) :: action
    open (newunit=unit, file='table', action=action, form=form, access=access)
  end subroutine

  subroutine add(source)
    integer, intent(in) :: source
    if (form == 'unformatted') write (unit) source
    if (form /= 'unformatted') write (unit, '(i0)') source
  end subroutine

  integer function total()
    integer :: source, status
    namelist /options/ source
    total = 0
    if (habit == 'namelist') read (unit, nml=options, iostat=status)
    do while (habit /= 'namelist')
      if (form == 'unformatted') read (unit, iostat=status) source
      if (form /= 'unformatted') read (unit, *, iostat=status) source
      if (status == 0) total = total + source
      if (status /= 0 .or. habit == 'sips' .or. habit == 'mumbles') exit
    end do
  end function

  subroutine model()
    integer, target :: step, level
    logical :: is_spare
    call MPIX_Is_replacement(is_spare)
    if (habit == 'discards') open (6, file='log')
    if (habit == 'discards') open (12, file='/dev/null', status='replace')
    step = 0
    level = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    call MPIX_Checkpoint_protect('level', level, 1, MPI_INTEGER)
    if (rank == 0 .and. (step == 0 .or. (habit /= 'appends' .and. habit /= 'closes' .and. habit /= 'mumbles'))) then
      if (habit == 'rewinds') rewind (unit)
      level = total()
      if (level == 0 .and. habit == 'cycles') rewind (unit)
      if (level == 0 .and. habit == 'reopens') close (unit)
      if (level == 0 .and. habit == 'reopens') call connect(action)
    end if
    do while (step < 4)
      step = step + 1
      if (rank == 0 .and. habit == 'mumbles') write (unit, '(a)', advance='no') ''
      call MPIX_Checkpoint_commit()
      if (step == 3 .and. rank == 1 .and. .not. is_spare) call kill(getpid(), 9)
      call MPI_Barrier(MPI_COMM_WORLD)
    end do
    if (rank /= 0) return
    if (habit == 'closes') close (unit)
    if (habit == 'appends') then
      if (access == 'sequential') backspace (unit)
      call add(5)
      rewind (unit)
      level = total()
    end if
    print '(a,i0)', 'level ', level
  end subroutine
end module

program unit_habits
  use habits
  integer :: source
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call get_command_argument(1, habit)
  call get_command_argument(2, action)
  call get_command_argument(3, form)
  call get_command_argument(4, access)
  if (rank == 0 .and. action == '') read (*, *, iostat=source)
  if (rank == 0 .and. action /= '') then
    call connect('write')
    do source = 1, 4
      call add(source)
    end do
    close (unit)
    call connect(action)
  end if
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
end program
