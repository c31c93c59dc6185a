! A library that calls no MPI, as it was compiled when the MPI_BOTTOM of mpif.h was no pointer. Its program is handed_on_outdated.f90.
subroutine hand_on(what)
  character(*) :: what
  integer :: MPI_BOTTOM, padding(4000000)
  integer, save :: own = 0
  common /mpi_fortran_bottom/ MPI_BOTTOM
  common /zeroes/ padding
  if (what == 'own') then
    call fetch(own, what)
  else
    call fetch(MPI_BOTTOM, what)
  end if
end subroutine
