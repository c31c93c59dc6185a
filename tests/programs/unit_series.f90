! Rank 0 writes the file `series` anew in every pass, through the unit of the first argument. The second says what happens after
! step 25: with `crash` rank 1 dies, and with `full` the file can grow no more.
program unit_series
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  interface
    integer(c_int) function setrlimit(resource, limits) bind(c)
      import
      integer(c_int), value :: resource
      integer(c_long), intent(in) :: limits(2)
    end function
  end interface
  integer, parameter :: rlimit_fsize = 1, sigkill = 9, sigxfsz = 25, sig_ign = 1
  call MPI_Init()
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step
    integer :: rank, unit, i
    logical :: is_spare
    character(8) :: text, fate
    call get_command_argument(1, text)
    call get_command_argument(2, fate)
    read (text, *) unit
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPIX_Is_replacement(is_spare)
    step = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    if (rank == 0) then
      write (0, '(a)') 'a pass begins'
      write (6, '(a)') 'a pass begins'
      open (unit, file='series', status='replace')
      do i = 1, step
        write (unit, '(i0)') i
      end do
    end if
    do while (step < 40)
      call MPI_Barrier(MPI_COMM_WORLD)
      step = step + 1
      if (rank == 0) write (unit, '(i0)') step
      if (mod(step, 10) == 0) call MPIX_Checkpoint_commit()
      if (step /= 25 .or. is_spare) cycle
      if (fate == 'crash' .and. rank == 1) call kill(getpid(), sigkill)
      if (fate == 'full' .and. rank == 0) then
        call signal(sigxfsz, sig_ign)
        if (setrlimit(rlimit_fsize, [0_c_long, 0_c_long]) /= 0) error stop
      end if
    end do
  end subroutine
end program
