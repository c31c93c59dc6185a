! Rank 0 reads a header from standard input before the loop, and an inflow in each step. Rank 1 crashes once.
module basin
  use mpi_f08
  implicit none
contains
  subroutine model()
    integer, target :: rank, step, level, inflow
    logical :: is_spare
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPIX_Is_replacement(is_spare)
    step = 0
    level = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    call MPIX_Checkpoint_protect('level', level, 1, MPI_INTEGER)
    do while (step < 12)
      if (rank == 0) read *, inflow
      call MPI_Bcast(inflow, 1, MPI_INTEGER, 0, MPI_COMM_WORLD)
      step = step + 1
      level = level + inflow
      if (mod(step, 4) == 0) call MPIX_Checkpoint_commit()
      if (command_argument_count() > 0 .and. step == 10 .and. rank == 1 .and. .not. is_spare) call kill(getpid(), 9)
    end do
    if (rank == 0) print '(a,i0)', 'level ', level
  end subroutine
end module

program tide
  use basin
  integer :: header, status
  call MPI_Init()
  read (*, *, iostat=status) header
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
end program
