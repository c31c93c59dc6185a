! A receive into a row must do what one into a long array does, and be truncated if that writes beyond the row's length.
program overstated
  use mpi_f08
  implicit none
  integer, parameter :: limit = 3
  type(MPI_Datatype) :: types(7)
  type(MPI_Status) :: status
  type(MPI_Request) :: both
  integer :: k, sent(12) = [(k, k=1, 12)], plain(64), rows(2, 64), which, length, numbers, way, error

  call MPI_Init()
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN)
  call MPI_Type_contiguous(4, MPI_INTEGER, types(1))
  call MPI_Type_vector(4, 1, 1, MPI_INTEGER, types(2))
  call MPI_Type_vector(2, 2, 3, MPI_INTEGER, types(3))
  call MPI_Type_indexed(3, [1, 2, 1], [1, 4, 0], MPI_INTEGER, types(4))
  call MPI_Type_vector(4, 1, 3, MPI_INTEGER, types(5))
  call MPI_Type_create_resized(types(5), 0_8, 4_8, types(6))
  call MPI_Type_create_indexed_block(4, 1, [6, 4, 2, 0], MPI_INTEGER, types(7))
  do which = 1, size(types)
    call MPI_Type_commit(types(which))
    do numbers = 0, size(sent)
      plain = 0
      call check(receive(plain, 1) == MPI_SUCCESS, 'the long array')
      do length = 2, 20
        do way = 1, 5
          rows = 0
          error = receive(rows(1, :length), way)
          call check(all(rows(2, :) == 0) .and. all(rows(1, length + 1:) == 0), 'what lies outside the row')
          if (any(plain(length + 1:) /= 0)) then
            call check(error == MPI_ERR_TRUNCATE, 'a message that does not fit')
          else
            call check(error == MPI_SUCCESS .and. all(rows(1, :) == plain), 'a message that fits')
            call MPI_Get_elements(status, types(which), k)
            call check(k == numbers, 'its status')
          end if
        end do
      end do
    end do
  end do
  rows = 0
  call MPI_Isendrecv(sent, 4, MPI_INTEGER, 0, 0, rows(1, :4), 99, MPI_INTEGER, 0, 0, MPI_COMM_SELF, both, error)
  if (error == MPI_SUCCESS) call MPI_Wait(both, status, error)
  call check(error == MPI_SUCCESS .and. all(rows(1, :5) == [1, 2, 3, 4, 0]), 'a predefined datatype')
  call finish
contains
  integer function receive(to, way) result(class)
    integer, asynchronous :: to(:)
    integer, intent(in) :: way
    type(MPI_Request) :: sending, receiving
    type(MPI_Message) :: message
    integer :: error
    call MPI_Isend(sent, numbers, MPI_INTEGER, 0, 0, MPI_COMM_SELF, sending)
    select case (way)
    case (1)
      call MPI_Sendrecv(sent, 0, MPI_INTEGER, MPI_PROC_NULL, 0, to, limit, types(which), 0, 0, MPI_COMM_SELF, status, error)
    case (2)
      call MPI_Recv(to, limit, types(which), 0, 0, MPI_COMM_SELF, status, error)
    case (3)
      call MPI_Irecv(to, limit, types(which), 0, 0, MPI_COMM_SELF, receiving)
      call MPI_Wait(receiving, status, error)
    case (4)
      call MPI_Mprobe(0, 0, MPI_COMM_SELF, message, status)
      call MPI_Mrecv(to, limit, types(which), message, status, error)
    case (5)
      call MPI_Recv_init(to, limit, types(which), 0, 0, MPI_COMM_SELF, receiving)
      call MPI_Start(receiving)
      call MPI_Wait(receiving, status, error)
      call MPI_Request_free(receiving)
    end select
    call MPI_Wait(sending, MPI_STATUS_IGNORE)
    call MPI_Error_class(error, class)
  end function
end program
