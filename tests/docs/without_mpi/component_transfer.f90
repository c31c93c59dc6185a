! `transfer` of a part of each element. This should print 1 2 3.
program main
  type cell
    integer :: depth, other
  end type
  type(cell) :: cells(3) = [cell(1, 7), cell(2, 8), cell(3, 9)]
  print '(*(i0, 1x))', transfer(cells%depth, [0])
end program
