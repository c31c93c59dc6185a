! Statements for a program that has MPI's integer handles in scope. This file is valid in fixed and in free form.
      integer ierror, rank, ranks, left, right, i, length, which
      integer status(MPI_STATUS_SIZE), statuses(MPI_STATUS_SIZE, 2)
      integer requests(2), indices(2), got, done, comm, world
      integer, allocatable :: everyone(:)
      real(kind=8) pair(2), least(2), started
      character(len=MPI_MAX_ERROR_STRING) text
      character(len=5) word
      logical flag

      world = MPI_COMM_WORLD
      call MPI_Initialized(flag, ierror)
      call check(.not. flag, 'not yet initialized')
      call MPI_Init_thread(MPI_THREAD_FUNNELED, got, ierror)
      call check(ierror == MPI_SUCCESS, 'init')
      call MPI_Initialized(flag, ierror)
      call check(flag .eqv. .true., 'initialized')
      call MPI_Comm_rank(world, rank, ierror)
      call MPI_Comm_size(world, ranks, ierror)
      left = modulo(rank - 1, ranks)
      right = modulo(rank + 1, ranks)
      started = MPI_Wtime()
      call check(MPI_Wtick() > 0 .and. MPI_Wtick() < 1, 'tick')

! Buffers of any type and rank, and MPI_IN_PLACE
      got = rank + 1
      i = MPI_INTEGER
      call MPI_Allreduce(MPI_IN_PLACE,got,1,i,MPI_SUM,world,ierror)
      call check(got == ranks * (ranks + 1) / 2, 'sum in place')
      pair(1) = abs(rank - ranks / 2) + 0.5
      pair(2) = rank
      i = MPI_2DOUBLE_PRECISION
      call MPI_Allreduce(pair, least, 1, i, MPI_MINLOC, world, ierror)
      call check(least(1) == 0.5 .and. least(2) == ranks / 2, 'minloc')
      word = merge('tides', 'xxxxx', rank == 0)
      call MPI_Bcast(word, 5, MPI_CHARACTER, 0, world, ierror)
      call check(word == 'tides', 'characters')
      flag = rank == 0
      call MPI_Bcast(flag, 1, MPI_LOGICAL, 0, world, ierror)
      call check(flag, 'logicals')
      allocate(everyone(ranks))
      everyone(rank + 1) = rank
      i = MPI_INTEGER
      call MPI_Allgather(MPI_IN_PLACE,0,i,everyone,1,i,world,ierror)
      call check(all(everyone == [(i, i = 0, ranks - 1)]), 'allgather')

! Statuses, arrays of requests, and indices that count from 1
      i = MPI_INTEGER
      call MPI_Irecv(got, 1, i, left, 7, world, requests(1), ierror)
      call MPI_Isend(rank, 1, i, right, 7, world, requests(2), ierror)
      call MPI_Waitall(2, requests, statuses, ierror)
      call check(all(requests == MPI_REQUEST_NULL), 'requests end')
      call check(statuses(MPI_SOURCE, 1) == left, 'source')
      call check(statuses(MPI_TAG, 1) == 7 .and. got == left, 'tag')
      call MPI_Get_count(statuses(:, 1), MPI_BYTE, length, ierror)
      call check(length == 4, 'count')
      call MPI_Irecv(got, 1, i, left, 8, world, requests(2), ierror)
      call MPI_Send(rank, 1, i, right, 8, world, ierror)
      call MPI_Waitany(2, requests, which, status, ierror)
      call check(which == 2 .and. status(MPI_TAG) == 8, 'waitany')
      call MPI_Waitany(2, requests, which, MPI_STATUS_IGNORE, ierror)
      call check(which == MPI_UNDEFINED, 'waitany of none')
      call MPI_Irecv(got, 1, i, left, 9, world, requests(2), ierror)
      call MPI_Ssend(rank, 1, i, right, 9, world, ierror)
      call MPI_Waitsome(2,requests,done,indices,statuses,ierror)
      call check(done == 1 .and. indices(1) == 2, 'waitsome')
      call MPI_Irecv(got, 1, i, left, 1, world, requests(1), ierror)
      call MPI_Isend(rank, 1, i, right, 1, world, requests(2), ierror)
      call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, ierror)
      call check(all(MPI_STATUSES_IGNORE == 0), 'statuses ignored')
      call check(all(MPI_STATUS_IGNORE == 0), 'status ignored')

! Handles that are made, errors and strings
      call MPI_Comm_split(world, mod(rank, 2), -rank, comm, ierror)
      call MPI_Comm_rank(comm, got, ierror)
      call check(got == (ranks - 1 - rank) / 2, 'split')
      call MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN, ierror)
      call MPI_Send(rank, 1, i, ranks, 0, comm, got)
      call MPI_Error_class(got, which, ierror)
      call check(which == MPI_ERR_RANK, 'error class')
      text = repeat('x', len(text))
      call MPI_Error_string(got, text, length, ierror)
      call check(length > 0 .and. len_trim(text) == length, 'padding')
      call check(index(text, char(0)) == 0, 'no terminator')
      call MPIX_Comm_revoke(comm, ierror)
      call MPIX_Comm_is_revoked(comm, flag, ierror)
      call check(flag, 'revoked')
      call MPI_Comm_free(comm, ierror)
      call check(comm == MPI_COMM_NULL, 'freed')

      call check(MPI_Aint_diff(MPI_Aint_add(8_8, 5_8), 1_8) == 12, '+')
      call check(MPI_Wtime() >= started, 'time goes on')
      call check(MPI_Wtime() < started + 1000, 'time in seconds')
