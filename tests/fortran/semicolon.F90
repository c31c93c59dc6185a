! It is only compiled. With a LABEL, gfortran 12 dies as it prints the parse tree.
subroutine semicolon(names, error)
  use mpi
  character(:), allocatable :: names(:)
  integer :: error
  if (error > 0) then ! ; 20 end if
    names = '!"; 30 end if'; LABEL end if
  call MPI_Bcast(BUFFER, 1, MPI_CHARACTER, 0, MPI_COMM_WORLD, error)
end subroutine
