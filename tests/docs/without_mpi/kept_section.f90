! A procedure without an interface keeps its argument's address, as a nonblocking call does.
! For a section with gaps, that is the address of a copy, which is gone once the call has returned.
program main
  integer, target :: u(2, 3) = 0
  integer(8) :: kept
  call keep(u(2, :), kept)
  print '(a)', trim(merge('the array', 'a copy   ', kept == loc(u(2, 1))))
end program

subroutine keep(x, address)
  integer :: x(3)
  integer(8) :: address
  address = loc(x)
end subroutine
