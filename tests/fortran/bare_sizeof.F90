! Asks without an interface for the size of numbers that look just like the C descriptor of a real(4).
program bare_sizeof
#ifdef BINDING
  use BINDING, only: MPI_COMM_WORLD
#else
  include 'mpif.h'
#endif
  integer(8) :: x(3) = [1_8, 4_8, int(z'0403020000000001', 8)]
  integer :: bytes, error
  call MPI_Init(error)
  call MPI_Sizeof(x, bytes, error)
  call MPI_Finalize(error)
end program
