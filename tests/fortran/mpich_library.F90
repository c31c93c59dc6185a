! A library for MPICH's mpif.h that has common blocks of its own, or with MAIN the program that calls it.
#ifdef MAIN
call mpi_init(i)
call add_up
call mpi_finalize(i)
end
#else
subroutine add_up
  implicit none
  integer, parameter :: world = int(z'44000000'), mpi_integer = int(z'4c00041b'), mpi_sum = int(z'58000003')
  integer :: bottom, in_place, status_ignore(5), total, rank, ranks, e
  common /mpipriv1/ bottom, in_place, status_ignore
  call mpi_comm_rank(world, rank, e)
  call mpi_comm_size(world, ranks, e)
  total = 1
  call mpi_allreduce(in_place, total, 1, mpi_integer, mpi_sum, world, e)
  call mpi_sendrecv_replace(total, 1, mpi_integer, rank, 7, rank, 7, world, status_ignore, e)
  if (total /= ranks .or. any(status_ignore /= 0)) error stop 'a sentinel was taken for data'
  print '(a, i0, a, i0, a)', 'rank ', rank, ' of ', ranks, ' passed'
end subroutine
#endif
