! MPI's own recipe for finding the datatype of a kind.
program total
  use mpi_f08
  real(selected_real_kind(DIGITS)) :: x
  type(MPI_Datatype) :: datatype
  call MPI_Init()
  x = 1.5
  call MPI_Sizeof(x, nbytes)
  call MPI_Type_match_size(MPI_TYPECLASS_REAL, nbytes, datatype)
  call MPI_Allreduce(MPI_IN_PLACE, x, 1, datatype, MPI_SUM, MPI_COMM_WORLD)
  print '(f0.2)', x
  call MPI_Finalize()
end
