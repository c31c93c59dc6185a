! The units of a compiler whose runtime the library does not know. It finds these by name, so it does not matter in which
! language the loop and its commits are called. See crates/program/src/foreign_units.rs.

! The unit that has the file of this name, or -1.
function shoal_unit_of_file(name, length) result(unit) bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  integer(c_int), value :: length
  character(kind=c_char), intent(in) :: name(length)
  integer(c_int) :: unit
  character(4096) :: text
  integer :: place, status
  text = ''
  do place = 1, min(length, len(text))
    text(place:place) = name(place)
  end do
  inquire (file=trim(text), number=unit, iostat=status)
  if (status /= 0) unit = -1
end function

! Gives the name of the file that a unit can write, and returns its length, or 0. A scratch file has none.
function shoal_output_of_unit(unit, name) result(length) bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  integer(c_int), value :: unit
  character(kind=c_char), intent(out) :: name(4096)
  integer(c_int) :: length
  logical :: is_opened, is_named
  character(7) :: can_write
  character(4096) :: text
  integer :: place, status
  length = 0
  inquire (unit, opened=is_opened, iostat=status)
  if (status /= 0) return
  if (.not. is_opened) return
  inquire (unit, named=is_named, name=text, write=can_write)
  if (.not. is_named .or. can_write == 'NO') return
  length = len_trim(text)
  do place = 1, length
    name(place) = text(place:place)
  end do
end function

! The result is positive if the write has failed.
function shoal_flush_unit(unit) result(status) bind(c)
  use, intrinsic :: iso_c_binding
  implicit none
  integer(c_int), value :: unit
  integer(c_int) :: status
  flush (unit, iostat=status)
end function

! The frees
! mpifort has the linker send the program's calls of free here. See src/packing.rs.
recursive subroutine shoal_free(address) bind(c, name='__wrap_free')
  use, intrinsic :: iso_c_binding
  implicit none
  type(c_ptr), value :: address
  interface
    subroutine note(address) bind(c, name='mpi_shoal_note_free')
      import
      type(c_ptr), value :: address
    end subroutine
    subroutine release(address) bind(c, name='__real_free')
      import
      type(c_ptr), value :: address
    end subroutine
  end interface
  call note(address)
  call release(address)
end subroutine
