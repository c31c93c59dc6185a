! A pointer to what `pack` has allocated takes its stride from what had lain on the stack. This should print 1 2.
program main
  call litter
  call show
contains
  subroutine litter
    integer(8) :: words(500)
    words = transfer(16_8, 0_8)
  end subroutine

  subroutine show
    real(8) :: given(3) = [1, 2, 3]
    real(8), allocatable :: packed(:)
    real(8), allocatable, target :: x(:)
    real(8), pointer :: alias(:)
    packed = pack(given, given > 0)
    call move_alloc(packed, x)
    alias => x
    print '(*(i0, 1x))', nint(alias(1)), nint(alias(2))
  end subroutine
end program
