! Reads each inflow once, when first needed, and keeps it. The inflows repeat, so it rewinds the file at its end.
program inflows
  use mpi_f08
  implicit none
  integer :: records(40), known = 0
  character, save :: crashes
  save records
  call MPI_Init()
  call get_command_argument(1, crashes)
  open (10, file='forcing', action='read')
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step, total
    integer :: rank, inflow, status
    logical :: is_spare
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPIX_Is_replacement(is_spare)
    step = 0
    total = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    call MPIX_Checkpoint_protect('total', total, 1, MPI_INTEGER)
    do while (step < 40)
      step = step + 1
      do while (known < step)
        read (10, *, iostat=status) records(known + 1)
        if (status == 0) known = known + 1
        if (status /= 0) rewind (10)
      end do
      call MPI_Allreduce(records(step), inflow, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
      total = total + inflow
      if (mod(step, 10) == 0) call MPIX_Checkpoint_commit()
      if (crashes == '1' .and. step == 15 .and. rank == 1 .and. .not. is_spare) call kill(getpid(), 9)
    end do
    if (rank == 0) print '(a,i0)', 'total ', total
  end subroutine
end program
