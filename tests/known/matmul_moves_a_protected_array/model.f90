module ocean
  use mpi_f08
  implicit none
  type fields
    real(8), allocatable :: level(:)
  end type
  type(fields), target :: state
contains
  subroutine model
    integer, target :: step
    integer :: rank, i
    logical :: is_spare
    real(8) :: layers(1000, 2), weights(2) = 1, total
    character(8) :: fault
    call MPI_Comm_rank(MPI_COMM_WORLD, rank)
    call MPIX_Is_replacement(is_spare)
    call get_environment_variable('FAULT', fault)
    step = 0
    state%level(:) = [(i + rank, i = 1, 1000)]
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    call MPIX_Checkpoint_protect('level', state%level, 1000, MPI_DOUBLE_PRECISION)
    do while (step < 40)
      step = step + 1
      call MPI_Allreduce(state%level(500), total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD)
      layers(:, 1) = state%level
      layers(:, 2) = total / 100
      ! The shape is the same, so by the standard the array stays where it is.
#if CONTROL
      state%level(:) = matmul(layers, weights)
#else
      state%level = matmul(layers, weights)
#endif
      if (step == 27 .and. rank == 1 .and. fault == '1' .and. .not. is_spare) call kill(getpid(), 9)
      if (mod(step, 5) == 0) call MPIX_Checkpoint_commit()
      if (mod(step, 5) == 0) call MPIX_Checkpoint_wait()
    end do
    if (rank == 0) print '(a, g0)', 'total ', total
  end subroutine
end module

program main
  use ocean
  implicit none
  allocate (state%level(1000))
  call MPI_Init()
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
end program
