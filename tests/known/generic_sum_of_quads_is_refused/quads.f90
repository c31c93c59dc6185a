logical function sums_quads()
  use any_sum
  use mpi, only: MPI_REAL16
  implicit none
  real(16) :: quads(1) = 1
  call global_sum(quads, MPI_REAL16)
  sums_quads = all(quads == 2)
end function
