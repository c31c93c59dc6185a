! Waves on a periodic grid, which end on the same bits if nodes are lost on the way.
! Only the lines with MPIX_ differ from a plain MPI program, which would `call model`.
!
!   mpifort -O2 examples/fortran/waves.f90 -o waves
!   shoal run --layout 4x2 --spares 2 --fault kill:node=1@500ms -- ./waves 20000
program waves
  use mpi_f08
  implicit none
  call MPI_Init()
  call MPIX_Run_resilient(model)
  call MPI_Finalize()

contains

  subroutine model
    integer, parameter :: n = 32
    double precision, allocatable, target :: level(:, :), speed(:, :)
    double precision :: fastest, dt
    integer, target :: step
    integer :: steps, rank, ranks, dims(2), place(2), west, east, south, north, i, j
    integer(8) :: digest
    character(16) :: argument
    type(MPI_Comm) :: grid

    call get_command_argument(1, argument)
    read (argument, *) steps
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    dims = 0
    call MPI_Dims_create(ranks, 2, dims)
    call MPI_Cart_create(MPI_COMM_WORLD, 2, dims, [.true., .true.], .false., grid)
    call MPI_Comm_rank(grid, rank)
    call MPI_Cart_coords(grid, rank, 2, place)
    call MPI_Cart_shift(grid, 0, 1, west, east)
    call MPI_Cart_shift(grid, 1, 1, south, north)

    allocate (level(0:n + 1, 0:n + 1), speed(n, n))
    step = 0
    speed = 0
    do concurrent(i=0:n + 1, j=0:n + 1)
      level(i, j) = exp(-((place(1) * n + i - 20)**2 + (place(2) * n + j - 12)**2) / 5d3)
    end do
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    call MPIX_Checkpoint_protect('level', level)
    call MPIX_Checkpoint_protect('speed', speed)

    do while (step < steps)
      call pass_edge(level(n, 1:n), east, level(0, 1:n), west, grid)
      call pass_edge(level(1, 1:n), west, level(n + 1, 1:n), east, grid)
      call pass_edge(level(1:n, n), north, level(1:n, 0), south, grid)
      call pass_edge(level(1:n, 1), south, level(1:n, n + 1), north, grid)
      fastest = maxval(abs(speed))
      call MPI_Allreduce(MPI_IN_PLACE, fastest, 1, MPI_DOUBLE_PRECISION, MPI_MAX, grid)
      dt = 0.5d0 / (1 + fastest)
      speed = speed + dt * (level(0:n - 1, 1:n) + level(2:n + 1, 1:n) + level(1:n, 0:n - 1) &
                            + level(1:n, 2:n + 1) - 4 * level(1:n, 1:n))
      level(1:n, 1:n) = level(1:n, 1:n) + dt * speed
      step = step + 1
      if (mod(step, 200) == 0) call MPIX_Checkpoint_commit()
    end do

    call MPI_Reduce(iparity(transfer(level(1:n, 1:n), [0_8])), digest, 1, MPI_INTEGER8, MPI_BXOR, 0, grid)
    if (rank == 0) print '(a, z16.16)', 'digest ', digest
    call MPI_Comm_free(grid)
  end subroutine

  subroutine pass_edge(edge, to, halo, from, grid)
    double precision :: edge(:), halo(:)
    integer :: to, from
    type(MPI_Comm) :: grid
    call MPI_Sendrecv(edge, size(edge), MPI_DOUBLE_PRECISION, to, 0, &
                      halo, size(halo), MPI_DOUBLE_PRECISION, from, 0, grid, MPI_STATUS_IGNORE)
  end subroutine
end program
