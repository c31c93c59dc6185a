! A procedure is told the wrong kind of its buffer, as a wrong datatype tells MPI. Doubling 1.5 should give 3: T T.
program main
  use iso_c_binding
  real(10), target :: extended = 1.5
  real(8), target :: wide = 1.5
  real(16), pointer :: as_quad
  real(4), pointer :: as_single
  call c_f_pointer(c_loc(extended), as_quad)
  call c_f_pointer(c_loc(wide), as_single)
  as_quad = 2 * as_quad
  as_single = 2 * as_single
  print '(*(l1, 1x))', extended == 3, wide == 3
end program
