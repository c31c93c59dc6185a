! Fortran's part of tests/programs/saving.c. It opens no file, so a unit that was closed would start its file anew.
subroutine put(file) bind(c)
  integer, value :: file
  write (10 + file, '(a)') 'line'
end subroutine

subroutine flush_file(file) bind(c)
  integer, value :: file
  flush (10 + file)
end subroutine

subroutine read_for_ever() bind(c)
  character(80) :: command
  read (*, '(a)') command
end subroutine

subroutine flush_all() bind(c)
  call flush()
end subroutine

subroutine put_item(item) bind(c)
  interface
    integer function item() bind(c)
    end function
  end interface
  write (10, '(i0)') item()
end subroutine
