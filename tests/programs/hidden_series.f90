! Ways for hidden_series.c to write its file. Those with several units also leave one over from internal I/O.
subroutine one_unit(step) bind(c)
  use, intrinsic :: iso_c_binding
  integer(c_int) :: step
  if (mod(step, 20) == 1) open (10, file='series', position='append')
  write (10, '(i0)') step
end subroutine

subroutine numbered_units(step) bind(c)
  use, intrinsic :: iso_c_binding
  integer(c_int) :: step
  if (mod(step, 20) == 1) then
    open (2000, file='series', position='append', action='write')
    call open_readers()
  end if
  write (2000, '(i0)') step
end subroutine

subroutine new_units(step) bind(c)
  use, intrinsic :: iso_c_binding
  integer(c_int) :: step
  integer, save :: unit
  if (mod(step, 20) == 1) then
    open (newunit=unit, file='series', position='append', action='write')
    call open_readers()
  end if
  write (unit, '(i0)') step
end subroutine

subroutine open_readers()
  interface
    subroutine set_options(count, options) bind(c, name='_gfortran_set_options')
      use, intrinsic :: iso_c_binding
      integer(c_int), value :: count
      integer(c_int) :: options(*)
    end subroutine
  end interface
  character(8) :: text
  call set_options(2, [0, -1]) ! Allows Fortran 2018, as a main program does.
  do i = 1, 30
    open (newunit=number, file='series', action='read')
  end do
  write (text, '(i0)') number
end subroutine
