! For -fdefault-integer-8. It only starts and ends MPI, unless CALLS or HANDS_ON is set.
#ifdef HANDS_ON
module layer
  include 'mpif.h'
end module
#endif
program wide
  implicit none
#include "mpif.h"
  integer :: provided = -1, errors(2) = -1
  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, errors(1))
#ifdef CALLS
  if (provided > 0) call MPI_Comm_rank(MPI_COMM_WORLD, provided, errors(1))
#endif
  if (MPI_Wtime() < 0) stop 1
  call MPI_Finalize(errors(2))
  print '(l1)', provided == MPI_THREAD_FUNNELED .and. all(errors == 0)
end program
