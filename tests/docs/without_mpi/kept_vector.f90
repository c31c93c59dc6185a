! A vector subscript gives a procedure a copy. What it writes there is lost, and an address that it keeps is not the array's.
program main
  integer, target :: u(3) = 0
  integer :: picks(2) = [1, 3]
  integer(8) :: kept
  call fill(u(picks), kept)
  print '(a, 3(1x, i0))', trim(merge('the array', 'a copy   ', kept == loc(u))), u
end program

subroutine fill(x, address)
  integer :: x(2)
  integer(8) :: address
  x = 7
  address = loc(x)
end subroutine
