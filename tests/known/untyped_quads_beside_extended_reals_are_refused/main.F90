program main
  use layer
  real(16) :: quads(1) = 1
  real(KIND) :: seconds
  integer :: error
  call MPI_Init(error)
  call global_sum(quads, seconds)
  print '(a)', merge('right', 'wrong', all(quads == 2))
  call MPI_Finalize(error)
end program
