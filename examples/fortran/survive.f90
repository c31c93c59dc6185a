! A sum over many steps that outlives the loss of any minority of its ranks.
!
!   mpifort examples/fortran/survive.f90 -o survive
!   shoal run --layout 3x2 --fault kill:node=1@1s -- ./survive
program survive
  use, intrinsic :: iso_fortran_env, only: error_unit, int64
  use mpi_f08
  implicit none
  integer, parameter :: steps = 300, cells = 1000
  type(MPI_Comm) :: comm
  integer(int64) :: total, part
  integer :: step, rank, ranks, ierror

  call MPI_Init()
  call MPI_Comm_dup(MPI_COMM_WORLD, comm)
  call MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN)
  total = 0
  step = 1
  do while (step <= steps)
    call MPI_Comm_rank(comm, rank)
    call MPI_Comm_size(comm, ranks)
    part = my_share()
    call MPI_Allreduce(MPI_IN_PLACE, part, 1, MPI_INTEGER8, MPI_SUM, comm, ierror)
    if (all_succeeded(ierror)) then
      total = total + part
      step = step + 1
    else
      call leave_out_the_failed
    end if
  end do
  if (rank == 0) print '(a, i0, /, a, i0)', 'total ', total, 'ranks ', ranks
  call MPI_Finalize(ierror)
  if (ierror /= MPI_SUCCESS) stop 1

contains

  ! Stands for 10 ms of a model's work on this rank's cells.
  integer(int64) function my_share()
    double precision :: until
    integer :: cell
    my_share = sum([(int(step, int64) * cell, cell = rank + 1, cells, ranks)])
    until = MPI_Wtime() + 0.01
    do while (MPI_Wtime() < until)
    end do
  end function

  ! A failure inside a collective may give some ranks the result and others an error, so they agree on which.
  logical function all_succeeded(code)
    integer, intent(in) :: code
    integer :: flag, ierror
    flag = merge(1, 0, code == MPI_SUCCESS)
    do
      call MPIX_Comm_agree(comm, flag, ierror)
      if (ierror /= MPIX_ERR_NO_QUORUM) exit
    end do
    all_succeeded = flag == 1 .and. ierror == MPI_SUCCESS
  end function

  subroutine leave_out_the_failed
    type(MPI_Comm) :: survivors
    character(MPI_MAX_ERROR_STRING) :: text
    integer :: ierror, length
    call MPIX_Comm_revoke(comm)
    do
      call MPIX_Comm_shrink(comm, survivors, ierror)
      if (ierror /= MPIX_ERR_NO_QUORUM) exit
    end do
    if (ierror /= MPI_SUCCESS) then
      ! If the others have gone on without this rank, its status does not count. But perhaps nobody has.
      call MPI_Error_string(ierror, text, length)
      write (error_unit, '(2a)') 'survive: giving up: ', text(:length)
      call MPI_Finalize(ierror)
      stop 1
    end if
    call MPI_Comm_free(comm)
    comm = survivors
  end subroutine
end program
