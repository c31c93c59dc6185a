! Rank 1 is lost with its keeper in the resilient loop. What is protected is a loop's counter and a section with gaps.
program resilient
#include "binding.inc"
  external :: model
  integer :: ierror
  call MPI_Init(ierror)
  call MPIX_Run_resilient(model, ierror)
  call MPI_Finalize(ierror)
end program

subroutine model
#include "binding.inc"
  integer :: step, first, cells(2, 50), total, rank, ierror
  logical :: replacement
  interface
    integer function getppid() bind(c)
    end function
  end interface
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call MPIX_Is_replacement(replacement, ierror)
  step = 0
  cells = rank
  call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER, ierror)
  call MPIX_Checkpoint_protect('cells', cells(2, :), 50, MPI_INTEGER, ierror)
  first = step + 1
  do step = first, 30
    if (step == 25) call MPIX_Checkpoint_wait(ierror)
    if (step == 25 .and. rank == 1 .and. .not. replacement) call kill(getppid(), 9)
    ! The model runs on until its keeper's death ends it. However long that takes, it must not reach the next commit.
    do while (step == 30 .and. rank == 1 .and. .not. replacement)
      call sleep(1)
    end do
    cells(2, :) = cells(2, :) + step
    call MPI_Allreduce(sum(cells), total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
    if (mod(step, 10) == 0) call MPIX_Checkpoint_commit(ierror)
  end do
  if (rank == 0) print '(a, i0, a, i0)', 'from ', first, ' total ', total
end subroutine
