! For -fdefault-integer-8. CALLS, AGREES, IN_PLACE and HANDS_ON each add something that must not compile.
#ifdef HANDS_ON
module layer
  include 'mpif.h'
end module
#endif
program wide
#include "mpif.h"
  integer :: provided = -1, errors(2) = -1, comm = -1, ranks = -1, total = -1
  character(8) :: what
  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, errors(1))
  call MPI_Comm_dup(MPI_COMM_WORLD, comm, errors(1))
  call MPI_Comm_size(comm, ranks, errors(1))
  call MPI_Allreduce(ranks, total, 1, MPI_INTEGER8, MPI_SUM, comm, errors(1))
  call get_command_argument(1, what)
  if (what == 'halves') call MPI_Allreduce(ranks, total, 1, MPI_INTEGER, MPI_SUM, comm, errors(1))
  if (what == 'large') call MPI_Bcast(total, 2**32 + 1, MPI_BYTE, 0, comm, errors(1))
  call MPI_Comm_free(comm, errors(1))
  if (total /= 4 .or. comm /= MPI_COMM_NULL) stop 1
#ifdef CALLS
  if (provided > 0) call MPI_Dims_create(ranks, 2, errors, total)
#endif
#ifdef AGREES
  call MPIX_Comm_iagree(MPI_COMM_WORLD, total, comm, errors(1))
#endif
#ifdef IN_PLACE
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER8, MPI_SUM, MPI_COMM_WORLD, errors(1))
#endif
  if (MPI_Wtime() < 0) stop '"mpi_time" is wrong'
  call MPI_Finalize(errors(2))
  print '(l1)', provided == MPI_THREAD_FUNNELED .and. all(errors == 0)
end program
