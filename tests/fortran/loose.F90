! Buffers that old models describe loosely, and that must work all the same.
program loose
#include "binding.inc"
  HANDLE(MPI_Comm), parameter :: world = MPI_COMM_WORLD, self = MPI_COMM_SELF
  HANDLE(MPI_Request) :: request
  integer :: error, rank, ranks
#ifndef BINDING
  external MPI_Send, MPI_Irecv
#endif

  call MPI_Init(error)
  call MPI_Comm_rank(world, rank, error)
  call MPI_Comm_size(world, ranks, error)
  call unused
  call halves
  call offset
  call generous_count
  call finish

contains

  subroutine await
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  end subroutine

  subroutine unused
    use, intrinsic :: iso_c_binding
    real(4) :: dummy(1), other(1)
    real(8), asynchronous :: mine(1), whole(ranks)
    integer :: counts(ranks), places(ranks)
    counts = 0
    places = 0
    call MPI_Iallreduce(dummy, other, 0, MPI_REAL8, MPI_SUM, world, request, error)
    call await
    call MPI_Ialltoallv(dummy, counts, places, MPI_REAL8, other, counts, places, MPI_REAL8, world, request, error)
    call await
    call MPI_Irecv(dummy, 1, MPI_REAL8, MPI_PROC_NULL, 0, world, request, error)
    call await
    mine = 7
    if (rank == 0) call MPI_Igather(mine, 1, MPI_REAL8, whole, 1, MPI_REAL8, 0, world, request, error)
    if (rank > 0) call MPI_Igather(mine, 1, MPI_REAL8, c_null_ptr, 1, MPI_REAL8, 0, world, request, error)
    call await
    if (rank == 0) call check(all(whole == 7), 'a buffer that only the root has')
    counts(1) = 1
    if (rank == 0) call MPI_Reduce_scatter(mine, whole, counts, MPI_REAL8, MPI_SUM, world, error)
    if (rank > 0) call MPI_Reduce_scatter(mine, dummy, counts, MPI_REAL8, MPI_SUM, world, error)
    if (rank == 0) call MPI_Exscan(mine, dummy, 1, MPI_REAL8, MPI_SUM, world, error)
    if (rank > 0) call MPI_Exscan(mine, whole, 1, MPI_REAL8, MPI_SUM, world, error)
    call check(whole(1) == 7 * merge(ranks, rank, rank == 0), 'buffers of ranks that get no result')
  end subroutine

  subroutine offset
    type forcing
      sequence
      real(8) :: time
      real(4) :: wind(2)
    end type
    type(forcing), volatile :: now
    HANDLE(MPI_Datatype) :: winds
    now = forcing(0, rank)
    call MPI_Type_create_struct(1, [2], [8_MPI_ADDRESS_KIND], [MPI_REAL4], winds, error)
    call MPI_Type_commit(winds, error)
    call MPI_Bcast(now%time, 1, winds, 0, world, error)
    call check(all(now%wind == 0), 'a datatype that starts beyond its variable')
  end subroutine

  subroutine halves
    integer(8), asynchronous :: seeds(2)
    seeds = -huge(seeds) + rank
    call MPI_Ibcast(seeds, 4, MPI_INTEGER, 0, world, request, error)
    call await
    call check(all(seeds == -huge(seeds)), 'wide integers that are counted as two')
  end subroutine

  subroutine generous_count
    integer :: u(2, 3), class
    u = 0
    call MPI_Send([1, 2, 3], 3, MPI_INTEGER, 0, 0, self, error)
    call MPI_Recv(u(1, :), 100, MPI_INTEGER, 0, 0, self, MPI_STATUS_IGNORE, error)
    call check(all(u(1, :) == [1, 2, 3] .and. u(2, :) == 0), 'a receive whose count is beyond its section')
    call MPI_Comm_set_errhandler(self, MPI_ERRORS_RETURN, error)
    call MPI_Send([1, 2, 3, 4], 4, MPI_INTEGER, 0, 0, self, error)
    call MPI_Irecv(u(1, :), 100, MPI_INTEGER, 0, 0, self, request, error)
    call await
    call MPI_Error_class((error), class, error)
    call check(class == MPI_ERR_TRUNCATE, 'a message that is beyond it too')
  end subroutine
end program
