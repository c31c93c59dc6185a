! A row of 6 numbers receives 6, with a limit of two records of 4.
program records
  use mpi_f08
  implicit none
  integer :: sent(6) = [1, 2, 3, 4, 5, 6], rows(2, 6) = 0
  type(MPI_Datatype) :: record
  call MPI_Init()
  call MPI_Type_vector(4, 1, 1, MPI_INTEGER, record)
  call MPI_Type_commit(record)
  call MPI_Sendrecv(sent, 6, MPI_INTEGER, 0, 0, rows(1, :), 2, record, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE)
  print '(a)', merge('right', 'wrong', all(rows(1, :) == sent))
  call MPI_Finalize()
end program
