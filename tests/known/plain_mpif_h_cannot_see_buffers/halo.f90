program halo
  include 'mpif.h'
  integer :: error, request
  real(8), volatile :: u(4, 4) = 0, edge(4) = 7
  call MPI_Init(error)
  call MPI_Irecv(u(1, :), 4, MPI_REAL8, 0, 0, MPI_COMM_SELF, request, error)
  call MPI_Send(edge, 4, MPI_REAL8, 0, 0, MPI_COMM_SELF, error)
  call MPI_Wait(request, MPI_STATUS_IGNORE, error)
  print '(a)', merge('exact', 'wrong', all(u(1, :) == 7))
  call MPI_Finalize(error)
end program
