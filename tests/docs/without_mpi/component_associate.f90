! An associate name for a pointer that was set to a part of each element elsewhere. This should print 1 2 3.
module grid
  integer, pointer :: p(:)
contains
  subroutine show
    associate (x => p)
      print '(*(i0, 1x))', x(1), x(2), x(3)
    end associate
  end subroutine
end module

program main
  use grid
  type cell
    integer :: depth, other
  end type
  type(cell), target :: cells(3) = [cell(1, 7), cell(2, 8), cell(3, 9)]
  p => cells%depth
  call show
end program
