! Each rank connects a unit to a log of its own in every pass, and writes it anew. Rank 1 crashes once.
program logs
  use mpi_f08
  implicit none
  call MPI_Init()
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step
    integer :: rank, unit, i
    logical :: is_spare
    character(20) :: text, status
    call get_command_argument(1, text)
    read (text, *) unit
    call get_command_argument(2, status)
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPIX_Is_replacement(is_spare)
    step = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    write (text, '(a,i0)') 'log.', rank
    open (unit, file=trim(text), status=status)
    do i = 1, step
      write (unit, '(i0)') i
    end do
    do while (step < 30)
      call MPI_Barrier(MPI_COMM_WORLD)
      step = step + 1
      write (unit, '(i0)') step
      if (mod(step, 10) == 0) call MPIX_Checkpoint_commit()
      if (step == 25 .and. rank == 1 .and. .not. is_spare) call kill(getpid(), 9)
    end do
  end subroutine
end program
