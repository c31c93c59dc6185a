! A section of a pointer to a part of each element. This should print 2 3.
program main
  type cell
    integer :: depth, other
  end type
  type(cell), target :: cells(3) = [cell(1, 7), cell(2, 8), cell(3, 9)]
  integer, pointer :: p(:), q(:)
  p => cells%depth
  q => p(2:3)
  print '(*(i0, 1x))', q(1), q(2)
end program
