! As it was compiled when the constants of mpif.h were no pointers. BLOCK names the common block of the one that it hands on.
subroutine hand_on
  integer :: constant, padding(4000000)
  common /BLOCK/ constant
  common /zeroes/ padding
  call use_it(constant)
end subroutine
