! The twin of tests/programs/forced.c. With SUM_IN_PRINT, each step calls MPI in the list of a PRINT.
#define COUNTED call count_call; call
module forced_model
  use iso_c_binding, only: c_int
  use mpi_f08
  implicit none
  integer :: rank, ranks, calls = 0
  interface
    integer(c_int) function getppid() bind(c)
      import c_int
    end function
  end interface
contains
  integer function setting(name)
    character(*), intent(in) :: name
    character(20) :: text
    call get_environment_variable(name, text)
    setting = -1
    if (text /= '') read (text, *) setting
  end function

  subroutine count_call
    logical :: is_spare
    call MPIX_Is_replacement(is_spare)
    calls = calls + 1
    if (is_spare) return
    if (calls /= setting('CRASH_AT')) return
    if (rank /= setting('VICTIM')) return
    if (setting('WITH_KEEPER') == 1) call kill(getppid(), 9)
    call kill(getpid(), 9)
  end subroutine

  integer function global_sum(level)
    integer, intent(in) :: level
    COUNTED MPI_Allreduce(level, global_sum, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
  end function

  subroutine model
    integer, target :: step, level
    integer :: wind, total, skipped, unheeded, log, code
    type(MPI_File) :: records
    step = 0
    level = rank
    COUNTED MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    COUNTED MPIX_Checkpoint_protect('level', level, 1, MPI_INTEGER)
    if (rank == 0) print '(a, i0)', 'from ', step
    if (setting('HAS_HEADER') < 0) open (10, file='forcing', status='old', action='read')
    if (rank == 0) open (newunit=log, file='log')
    if (setting('REWINDS') > 0) then
      rewind (10)
      read (10, *)
    end if
    do skipped = 1, step
      read (10, *, iostat=unheeded)
      if (rank == 0) read (log, *)
    end do
    COUNTED MPI_File_open(MPI_COMM_WORLD, 'records', MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, records)
    do while (step < 7)
      read (10, *, iostat=unheeded) wind
#ifdef SUM_IN_PRINT
      print *, global_sum(level), global_sum(level)
#endif
      total = global_sum(level)
      level = level + total + wind
      COUNTED MPI_File_write_at_all(records, 4_MPI_OFFSET_KIND * (step * ranks + rank), &
                                    level, 1, MPI_INTEGER, MPI_STATUS_IGNORE)
      step = step + 1
      if (rank == 0) write (log, '(i0)') total
      if (mod(step, 2) == 0) then
        COUNTED MPIX_Checkpoint_commit()
      end if
      if (step == 4) then
        COUNTED MPIX_Checkpoint_wait(code)
        if (code == MPI_SUCCESS) print '(a, i0)', 'saved ', step
        flush (6)
      end if
    end do
    COUNTED MPI_File_close(records)
    if (setting('HAS_HEADER') < 0) close (10)
    if (rank == 0) close (log)
    call count_call
  end subroutine
end module

program forced
  use forced_model
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  if (setting('HAS_HEADER') > 0) then
    open (10, file='forcing')
    read (10, *)
  end if
  call MPIX_Run_resilient(model)
  print '(a)', 'finished'
  flush (6)
  call MPI_Finalize()
end program
