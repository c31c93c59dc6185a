! An associate name with gaps goes to a procedure without an interface. This should print 2 4 6.
program main
  integer :: u(2, 3) = reshape([1, 2, 3, 4, 5, 6], [2, 3])
  associate (row => u(2, :))
    call show(row)
  end associate
end program

subroutine show(x)
  integer :: x(3)
  print '(*(i0, 1x))', x
end subroutine
