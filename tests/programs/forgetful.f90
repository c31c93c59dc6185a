! usage: forgetful HABIT    A wave of 30 steps, with a commit after every fifth. Rank 1 crashes once, at the step that CRASHES gives.
module forgetful_state
  use mpi_f08
  implicit none
  real(8), allocatable, target :: height(:), speed(:)
  real(8), target :: energy = 0, seconds = 0
  integer, target :: step = 0
contains
  subroutine model
    real(8) :: mean, part, wind
    integer :: rank, first, crash_at, i, unit, failed
    character(20) :: habit, text
    call get_command_argument(1, habit)
    call get_environment_variable('CRASHES', text)
    read (text, *, iostat=failed) crash_at
    if (failed /= 0) crash_at = -1
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    height = [(1d0 / (i + rank), i=1, 100)]
    speed = 0 * height
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    call MPIX_Checkpoint_protect('energy', energy, 1, MPI_REAL8)
    call MPIX_Checkpoint_protect('seconds', seconds, 1, MPI_REAL8)
    call MPIX_Checkpoint_protect('height', height)
    if (habit /= 'forgets_speed') call MPIX_Checkpoint_protect('speed', speed)
    open (10, file='forcing', status='old', action='read')
    do i = 1, merge(0, step, habit == 'forgets_position')
      read (10, *)
    end do
    first = step + 1
    do step = first, 30
      read (10, *) wind
      call MPI_Allreduce(sum(height) / 300, mean, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
      speed = speed - 0.1 * (height - mean) + wind / 1000
      height = height + speed
      if (habit == 'timer') seconds = seconds + MPI_Wtime()
      if (habit == 'threads') then
        part = 0
        !$omp parallel do reduction(+:part) num_threads(4) schedule(dynamic)
        do i = 1, 100
          part = part + height(i)**2
        end do
        energy = energy + part
      end if
      if (mod(step, 5) == 0 .and. step < 30) call MPIX_Checkpoint_commit()
      if (mod(step, 5) == 0 .and. step < 30) call MPIX_Checkpoint_wait()
      if (step == crash_at .and. rank == 1) then
        open (newunit=unit, file='crashed', status='new', iostat=failed)
        if (failed == 0) call kill(getpid(), 9)
      end if
    end do
    if (rank == 0) print '(a, z16)', 'result ', height(1)
  end subroutine
end module

program forgetful
  use forgetful_state
  call MPI_Init()
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
end program
