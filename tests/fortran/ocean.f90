! Behaves as an ocean model does, and goes wrong as one: a namelist, file names from internal writes, a log from NEWUNIT=
! and another on a numbered unit, neither ever flushed, OpenMP, floating-point traps, and STOP.
! usage: ocean FOLDER, where FOLDER/run.nml says which mishap befalls which rank. The logs go there too.
program ocean
  use, intrinsic :: iso_c_binding
  use mpi
  implicit none
  integer, parameter :: cells = 64, logged_steps = 5, energy_unit = 21
  character(len=32) :: mishap = 'none'
  integer :: culprit = -1
  namelist /run/ mishap, culprit
  character(len=4096) :: folder, path
  integer :: rank, log, input, step, level, error
  real(8) :: height(cells), energy, total

  call MPI_Init_thread(MPI_THREAD_FUNNELED, level, error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call get_command_argument(1, folder)
  open (newunit=input, file=trim(folder)//'/run.nml', status='old')
  read (input, nml=run)
  write (path, '(a, "/log.", i0)') trim(folder), rank
  open (newunit=log, file=path)
  write (path, '(a, "/energy.", i0)') trim(folder), rank
  open (energy_unit, file=path)
  close (input)

  height = 1
  do step = 1, huge(step) - 1
    call advance()
    if (step <= logged_steps) then
      write (log, '("step ", i0)') step
      write (energy_unit, '(f0.1)') energy
    end if
    call MPI_Allreduce(energy, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error)
    ! By now every rank has written all its lines.
    if (step == logged_steps + 1) then
      if (rank == 0) print '(a)', 'spun up'
      if (rank == culprit) call go_wrong()
      if (mishap == 'none') exit
    end if
  end do
  call MPI_Finalize(error)

contains
  subroutine advance()
    character(len=16) :: label
    integer :: cell
    energy = 0
    !$omp parallel do num_threads(2) private(label) reduction(+:energy)
    do cell = 1, cells
      if (step == 1) write (label, '(i0)') cell
      energy = energy + height(cell)**2
    end do
  end subroutine

  subroutine go_wrong()
    real(8), volatile :: depth
    integer :: cell
    write (log, '(a)') 'blew up'
    depth = 0
    select case (mishap)
    case ('abort')
      error = give_up()
    case ('abort_in_print')
      print *, give_up()
    case ('abort_in_log')
      write (log, *) give_up()
    case ('abort_in_internal_write')
      write (path, *) give_up()
    case ('overrun')
      call overrun_heap()
      error = give_up()
    case ('bad_call', 'overrun_and_bad_call')
      if (mishap /= 'bad_call') call overrun_heap()
      call MPI_Send(energy, 1, MPI_DOUBLE_PRECISION, 999, 0, MPI_COMM_WORLD, error)
    case ('trap')
      !$omp parallel do num_threads(2)
      do cell = 1, cells
        height(cell) = height(cell)/depth
      end do
    case ('full_stack')
      call descend(height)
    case ('stop')
      stop 'ABNORMAL END'
    case ('stop_3')
      stop 3
    end select
  end subroutine

  integer function give_up()
    call MPI_Abort(MPI_COMM_WORLD, 7, give_up)
  end function

  ! Writes over freed arrays of every small size and the blocks between them, so that malloc's next step is fatal.
  subroutine overrun_heap()
    type block
      integer(8), pointer :: words(:)
    end type
    type(block) :: blocks(1024)
    type(c_ptr) :: places(size(blocks))
    integer(8), pointer, volatile :: stale(:)
    integer :: i
    do i = 1, size(blocks)
      allocate (blocks(i)%words(2 + i/4))
      places(i) = c_loc(blocks(i)%words)
    end do
    do i = 1, size(blocks), 2
      deallocate (blocks(i)%words)
    end do
    do i = 1, size(blocks), 2
      call c_f_pointer(places(i), stale, [2])
      stale = -1
    end do
  end subroutine

  recursive subroutine descend(above)
    real(8), intent(inout) :: above(cells)
    real(8), volatile :: layer(cells)
    layer = above
    if (layer(1) > 0) call descend(layer)
    above = layer
  end subroutine
end program
