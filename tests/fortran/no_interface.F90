! Sections in calls that have no interface. With no argument it makes the calls that must work. An argument names one that must be refused.
program no_interface
#ifdef BINDING
  use BINDING, only: MPI_COMM_SELF, MPI_REAL8, MPI_MAX, MPI_STATUS_IGNORE, MPI_THREAD_SERIALIZED
  implicit none
#else
  implicit none
  include 'mpif.h'
#endif
  type cell
    real(8) :: depth, salt
  end type
  type(cell), target :: cells(4)
  real(8), pointer :: depths(:)
  real(8), target :: u(4, 4)
  real(8) :: got(4)
  character(20) :: what
  integer :: error, request, i

  call MPI_Init_thread(MPI_THREAD_SERIALIZED, i, error)
  cells = [(cell(i, -i), i = 1, 4)]
  u = reshape([(i, i = 1, 16)], [4, 4])
  call get_command_argument(1, what)
  select case (what)
  case ('whole', 'section')
    depths => cells%depth
    call through(depths)
  case ('copy')
    call MPI_Irecv(u(1, :), 4, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
  case default
    depths => u(2, :)
    call through(depths)
    call check(all(got(1:2) == [6, 10]), 'a section of a pointer with gaps')
    call receive(u(1, 4:1:-3))
    call check(all(u(1, :) == [10, 5, 9, 6]), 'a copy that outlives its request')
  end select
  call finish

contains

  subroutine through(dummy)
    real(8), pointer :: dummy(:)
    if (what == 'whole') call MPI_Allreduce(dummy, got, 4, MPI_REAL8, MPI_MAX, MPI_COMM_SELF, error)
    if (what /= 'whole') call MPI_Allreduce(dummy(2:3), got, 2, MPI_REAL8, MPI_MAX, MPI_COMM_SELF, error)
  end subroutine

  subroutine receive(dense)
    real(8) :: dense(2)
    call MPI_Irecv(dense, 2, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
    ! With OpenMP, another thread completes it.
    !$omp parallel do num_threads(2) schedule(static)
    do i = 1, 2
      if (i == 2) call MPI_Send(got, 2, MPI_REAL8, 0, 0, MPI_COMM_SELF, error)
      if (i == 2) call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    end do
  end subroutine
end program
