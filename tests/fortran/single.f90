! For -fdefault-real-8. The argument says what MPI_REAL is used for in turn: buffers of 4 or 8 bytes, or a size, here or in C.
program single
  use mpi
  implicit none
  real(4), asynchronous :: narrow(4), got(4), fetched(4)
  real :: wide(2)
  character(20) :: uses
  integer :: error, rank, at, length, window, status(MPI_STATUS_SIZE)
  integer, external :: size_in_c

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call get_command_argument(1, uses)
  do at = 1, len_trim(uses)
    select case (uses(at:at))
    case ('n')
      narrow = [1, 2, 3, 4] * (rank + 1)
      call MPI_Allreduce(MPI_IN_PLACE, narrow(::2), 2, MPI_REAL, MPI_SUM, MPI_COMM_WORLD, error)
      call MPI_Bcast(narrow(2), 3, MPI_REAL, 1, MPI_COMM_WORLD, error)
      call check(all(narrow == [3, 4, 9, 8]), 'reals of 4 bytes')
      call MPI_Win_create(got, 16_8, 4, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
      call MPI_Win_fence(0, window, error)
      call MPI_Put(narrow, 4, MPI_REAL, rank, 0_8, 4, MPI_REAL, window, error)
      call MPI_Win_fence(0, window, error)
      call MPI_Get_accumulate(narrow, 0, MPI_REAL, fetched, 4, MPI_REAL, rank, 0_8, 4, MPI_REAL, MPI_NO_OP, window, error)
      call MPI_Win_fence(0, window, error)
      call MPI_Win_free(window, error)
      call check(all(got == narrow .and. fetched == narrow), 'a put and a fetch of them')
    case ('w')
      wide = 0.1
      call MPI_Allreduce(MPI_IN_PLACE, wide, 2, MPI_REAL, MPI_SUM, MPI_COMM_WORLD, error)
      call check(all(wide == 0.2), 'default reals')
    case ('c')
      call MPI_Sendrecv_replace(narrow, 3, MPI_REAL, rank, 0, rank, 0, MPI_COMM_WORLD, status, error)
      call MPI_Get_count(status, MPI_REAL, length, error)
      call check(length == 3, 'a count of reals of 4 bytes')
    case ('i')
      call MPI_Bcast(narrow, 0, MPI_REAL, 0, MPI_COMM_WORLD, error)
    case ('s')
      call MPI_Type_size(MPI_REAL, length, error)
    case ('4', '8')
      call check(size_in_c(MPI_REAL) == iachar(uses(at:at)) - iachar('0'), 'the size in C')
    end select
  end do
  call finish
end program
