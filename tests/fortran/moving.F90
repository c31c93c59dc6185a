! usage: moving WAY    Protected arrays move in each step, and nothing names them again. With CRASH set, rank 1 crashes once.
! In the ways gone, gaps and scalar, they cannot be followed. In the way counted, one is named with a count, and so is not.
module moving_state
#include "binding.inc"
  type layer
    real(8), allocatable :: level(:)
  end type
  type(layer), target :: ocean
  real, allocatable, target :: salt(:, :)
  integer(8), pointer :: now(:), next(:), old(:)
  integer, allocatable, target :: arrivals(:), alone
  integer, target :: step
contains
  subroutine model
    real, allocatable :: fresh(:, :), blocker(:, :)
    real(8), allocatable, volatile :: gap(:)
    real(8) :: layers(1000, 2), weights(2) = 1, total
    integer :: rank, i, unit, failed, crash_length, ierror
    character(8) :: way
    call get_command_argument(1, way)
    call get_environment_variable('CRASH', length=crash_length)
    call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
    step = 0
    allocate (gap(3000), source=0.0_8)
    ocean%level = [(i + rank, i=1, 1000)]
    if (allocated(salt)) deallocate (salt)
    allocate (salt(-3:-1, 0:4), source=rank + 1.0)
    allocate (now(0:7), next(0:7), source=1_8)
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER, ierror)
    if (way == 'counted') then
      call MPIX_Checkpoint_protect('level', ocean%level, 1000, MPI_REAL8, ierror)
    else
      call MPIX_Checkpoint_protect('level', ocean%level, ierror)
    end if
    call MPIX_Checkpoint_protect('salt', salt)
    call MPIX_Checkpoint_protect('now', now)
    call MPIX_Checkpoint_protect('arrivals', arrivals)
    if (way == 'scalar') call MPIX_Checkpoint_protect('alone', alone)
    ! Otherwise `matmul` would mostly get back the block that it has just freed.
    deallocate (gap)
    do while (step < 20)
      total = ocean%level(500) + salt(-1, 4) + now(7)
      call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, ierror)
      layers(:, 1) = ocean%level
      layers(:, 2) = total / 100
      ocean%level = matmul(layers, weights)
      fresh = salt
      fresh = fresh + 1
      call move_alloc(fresh, salt)
      ! It takes the memory that the salt has left.
      call move_alloc(blocker, fresh)
      blocker = -salt
      next = 2 * now + step
      old => now
      now => next
      next => old
      step = step + 1
      if (step == 5 .and. way == 'gone') deallocate (salt)
      if (step == 5 .and. way == 'gaps') now => now(::2)
      if (mod(step, 5) == 0) call MPIX_Checkpoint_commit(ierror)
      if (mod(step, 5) == 0) call MPIX_Checkpoint_wait(ierror)
      if (step == 7 .and. rank == 1 .and. crash_length > 0) then
        open (newunit=unit, file='crashed', status='new', iostat=failed)
        if (failed == 0) call kill(getpid(), 9)
      end if
    end do
    if (rank == 0) print '(a, g0)', 'sum ', total
  end subroutine
end module

program moving
  use moving_state
  integer :: ierror
  call MPI_Init(ierror)
  call MPIX_Run_resilient(model, ierror)
  call MPI_Finalize(ierror)
end program
