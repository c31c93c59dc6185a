! With a datatype at the address of x, the first call receives 3 into MPI_BOTTOM. The second sums 3 in place.
module state
  integer, volatile :: x = 3, y = 3
end module

program main
  use mpi
  use state
  call MPI_Init(ierror)
  call hand_on
  print '(a)', merge('exact', 'wrong', x == 3)
  call MPI_Finalize(ierror)
end program

subroutine use_it(constant)
  use mpi
  use state
  integer :: constant, absolute, error
  integer(MPI_ADDRESS_KIND) :: place(1)
#ifdef WAY_bottom
  x = 0
  call MPI_Get_address(x, place(1), error)
  call MPI_Type_create_hindexed(1, [1], place, MPI_INTEGER, absolute, error)
  call MPI_Type_commit(absolute, error)
  call MPI_Allgather(y, 1, MPI_INTEGER, constant, 1, absolute, MPI_COMM_SELF, error)
#else
  call MPI_Allreduce(constant, x, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, error)
#endif
end subroutine
