! The language makes this name a value, as it does for any expression. So it keeps the old numbers when the array changes.
program main
  integer, target :: u(3) = [1, 2, 3]
  integer :: picks(2) = [1, 3]
  associate (x => u(picks))
    u = 7
    print '(i0, 1x, i0)', x
  end associate
end program
