! mpif.h in free form.
program free
  implicit none
  include 'mpif.h'
  include 'basics.inc'
  call finish
end program
