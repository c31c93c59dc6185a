! For -fdefault-real-8. It has no real(4), so C may take MPI_REAL for 8 bytes before any buffer has shown that.
program only_wide
  use mpi
  implicit none
  integer :: error
  integer, external :: size_in_c
  call MPI_Init(error)
  call check(size_in_c(MPI_REAL) == 8, 'the size in C')
  call finish
end program
