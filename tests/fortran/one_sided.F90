! One-sided calls, with array sections that the library must go on using after each call has returned.
program one_sided
#include "binding.inc"
  integer, parameter :: n = 9000
  integer(MPI_ADDRESS_KIND), parameter :: start = 0, bytes = 8 * n
  HANDLE(MPI_Win) :: window
  real(8), asynchronous :: field(n), rows(2, n)
  integer, asynchronous :: counter, one, ticket, seen
  integer(MPI_ADDRESS_KIND) :: address
  integer :: error, rank, ranks, next, i

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  next = mod(rank + 1, ranks)
  rows(1, :) = [(rank + i, i = 1, n)]
  rows(2, :) = -1

  call MPI_Win_create(field, bytes, 8, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
  call MPI_Win_fence(0, window, error)
  call MPI_Put(rows(1, :), n, MPI_REAL8, next, start, n, MPI_REAL8, window, error)
  call MPI_Win_fence(0, window, error)
  call MPI_Accumulate(rows(1, :), n, MPI_REAL8, next, start, n, MPI_REAL8, MPI_SUM, window, error)
  call MPI_Win_fence(0, window, error)
  call MPI_Get(rows(2, :), n, MPI_REAL8, next, start, n, MPI_REAL8, window, error)
  call MPI_Win_fence(0, window, error)
  call check(all(rows(1, :) == [(rank + i, i = 1, n)]) .and. all(rows(2, :) == 2 * rows(1, :)), 'sections')
  call MPI_Win_free(window, error)

  counter = 0
  one = 1
  call MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
  call MPI_Win_attach(window, counter, start + 4, error)
  call MPI_Get_address(counter, address, error)
  call MPI_Bcast(address, 1, MPI_AINT, 0, MPI_COMM_WORLD, error)
  call MPI_Win_lock_all(0, window, error)
  call MPI_Fetch_and_op(one, ticket, MPI_INTEGER, 0, address, MPI_SUM, window, error)
  call MPI_Win_flush(0, window, error)
  if (ticket == ranks - 1) then
    call MPI_Compare_and_swap(one, ranks, seen, MPI_INTEGER, 0, address, window, error)
    call MPI_Win_flush(0, window, error)
    call check(seen == ranks, 'the last ticket')
  end if
  call MPI_Win_unlock_all(window, error)
  call MPI_Win_free(window, error)
  call check(counter == merge(1, 0, rank == 0), 'the swap')
  call finish
end program
