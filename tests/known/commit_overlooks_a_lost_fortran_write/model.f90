! Rank 0 adds a record to a series in each step, in a way that can be repeated: each pass first reads past the records that its checkpoint covers.
! Somebody else fills the disk at step 150. No unit's buffer fills between two commits, so only the commits write.
program series
  use mpi_f08
  implicit none
  call MPI_Init()
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
contains
  subroutine model()
    integer, target :: step
    integer :: rank, i
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    step = 0
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    if (rank == 0) then
      open (10, file='disk/series')
      do i = 1, step
        read (10, *)
      end do
    end if
    do while (step < 1000)
      call MPI_Barrier(MPI_COMM_WORLD)
      step = step + 1
      if (rank == 0) write (10, '(i31)') step
      if (mod(step, 10) == 0) call MPIX_Checkpoint_commit()
      if (rank == 0 .and. step == 150) call execute_command_line('sh fill')
    end do
    if (rank == 0) close (10)
  end subroutine
end program
