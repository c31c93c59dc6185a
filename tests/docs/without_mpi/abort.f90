! Writes a line to `log`, and ends by C's abort.
program main
  interface
    subroutine c_abort() bind(c, name='abort')
    end subroutine
  end interface
  open (10, file='log')
  write (10, *) 'line'
  call c_abort
end program
