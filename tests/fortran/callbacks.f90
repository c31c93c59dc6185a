! Procedures that the library calls back, in the old conventions and in those of mpi_f08.
module old_callbacks
  use mpi
  implicit none
  integer :: deleted = 0, class_heard = 0
contains
  ! Not commutative: it keeps the lowest rank's value.
  subroutine keep_left(left, right, length, datatype)
    integer :: length, datatype, left(length), right(length)
    call check(datatype == MPI_INTEGER, 'an operation gets an integer handle')
    right = left
  end subroutine

  subroutine add_state(comm, keyval, extra_state, value, copy, flag, ierror)
    integer :: comm, keyval, extra_state, value, copy, ierror
    logical :: flag
    copy = value + extra_state
    flag = .true.
    ierror = MPI_SUCCESS
  end subroutine

  subroutine count_deleted(comm, keyval, value, extra_state, ierror)
    integer :: comm, keyval, value, extra_state, ierror
    deleted = deleted + value
    ierror = MPI_SUCCESS
  end subroutine

  subroutine hear(comm, code)
    integer :: comm, code, e
    call check(comm == MPI_COMM_SELF, 'a handler gets an integer handle')
    call MPI_Error_class(code, class_heard, e)
  end subroutine

  subroutine with_integer_handles(rank)
    integer :: rank, op, first, key, comm, value, handler, e
    logical :: flag
    call MPI_Op_create(keep_left, .false., op, e)
    call MPI_Allreduce(rank + 7, first, 1, MPI_INTEGER, op, MPI_COMM_WORLD, e)
    call check(first == 7, 'a user operation')
    call MPI_Op_free(op, e)

    call MPI_Attr_get(MPI_COMM_WORLD, MPI_TAG_UB, value, flag, e)
    call check(flag .and. value >= 32767, 'MPI_TAG_UB is a value')
    call MPI_Keyval_create(add_state, count_deleted, key, -10, e)
    call MPI_Attr_put(MPI_COMM_SELF, key, 3, e)
    call MPI_Comm_dup(MPI_COMM_SELF, comm, e)
    call MPI_Attr_get(comm, key, value, flag, e)
    call check(flag .and. value == -7, 'an MPI-1 attribute is copied')
    call MPI_Comm_free(comm, e)
    call MPI_Attr_delete(MPI_COMM_SELF, key, e)
    call check(deleted == -4, 'and deleted')

    call MPI_Errhandler_create(hear, handler, e)
    call MPI_Errhandler_set(MPI_COMM_SELF, handler, e)
    call MPI_Send(rank, 1, MPI_INTEGER, 5, 0, MPI_COMM_SELF, e)
    call check(class_heard == MPI_ERR_RANK .and. e /= MPI_SUCCESS, 'an error handler')
    call MPI_Errhandler_get(MPI_COMM_SELF, value, e)
    call check(value == handler, 'is the one that was set')
  end subroutine
end module

module new_callbacks
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  integer(MPI_ADDRESS_KIND) :: freed = 0
contains
  subroutine add(invec, inoutvec, len, datatype)
    type(c_ptr), value :: invec, inoutvec
    integer :: len
    type(MPI_Datatype) :: datatype
    integer, pointer :: left(:), right(:)
    call c_f_pointer(invec, left, [len])
    call c_f_pointer(inoutvec, right, [len])
    if (datatype == MPI_INTEGER) right = left + right
  end subroutine

  subroutine query(extra_state, status, ierror)
    integer(MPI_ADDRESS_KIND) :: extra_state
    type(MPI_Status) :: status
    integer :: ierror
    status%MPI_TAG = int(extra_state)
    call MPI_Status_set_cancelled(status, .false., ierror)
  end subroutine

  subroutine free(extra_state, ierror)
    integer(MPI_ADDRESS_KIND) :: extra_state
    integer :: ierror
    freed = extra_state
    ierror = MPI_SUCCESS
  end subroutine

  subroutine cancel(extra_state, complete, ierror)
    integer(MPI_ADDRESS_KIND) :: extra_state
    logical :: complete
    integer :: ierror
    ierror = merge(MPI_ERR_OTHER, MPI_SUCCESS, complete .or. extra_state /= 12)
  end subroutine

  subroutine with_typed_handles(ranks)
    integer(MPI_ADDRESS_KIND), parameter :: wide = -2_8**40
    integer(MPI_ADDRESS_KIND) :: value
    integer :: ranks, total(2), kept, dropped
    type(MPI_Op) :: op
    type(MPI_Comm) :: comm
    type(MPI_Request) :: request
    type(MPI_Status) :: status
    logical :: flag
    call MPI_Op_create(add, .true., op)
    call MPI_Allreduce([1, 2], total, 2, MPI_INTEGER, op, MPI_COMM_WORLD)
    call check(all(total == [ranks, 2 * ranks]), 'an operation on C pointers')

    call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, kept, 0_8)
    call MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, dropped, 0_8)
    call MPI_Comm_set_attr(MPI_COMM_WORLD, kept, wide)
    call MPI_Comm_set_attr(MPI_COMM_WORLD, dropped, wide)
    call MPI_Comm_dup(MPI_COMM_WORLD, comm)
    call MPI_Comm_get_attr(comm, kept, value, flag)
    call check(flag .and. value == wide, 'MPI_COMM_DUP_FN')
    call MPI_Comm_get_attr(comm, dropped, value, flag)
    call check(.not. flag, 'MPI_COMM_NULL_COPY_FN')

    call MPI_Grequest_start(query, free, cancel, 12_8, request)
    call MPI_Cancel(request)
    call MPI_Grequest_complete(request)
    call MPI_Wait(request, status)
    call check(status%MPI_TAG == 12 .and. freed == 12, 'a generalized request')
  end subroutine
end module

program callbacks
  use mpi_f08
  use old_callbacks, only: with_integer_handles
  use new_callbacks, only: with_typed_handles
  implicit none
  integer :: rank, ranks
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call with_integer_handles(rank)
  call with_typed_handles(ranks)
  call finish
end program
