! A library that calls no MPI procedure, but hands the constants of mpif.h to the program, which is handed_on_included.f90.
subroutine hand_on(what)
  include 'mpif.h'
  character(*) :: what
  integer, save :: own = 0
  select case (what)
  case ('bottom')
    call gather_from(MPI_BOTTOM)
  case ('statuses')
    call wait_for_many(MPI_STATUSES_IGNORE)
  case ('automatic')
    call attach(MPI_BUFFER_AUTOMATIC)
  case ('own')
    call work_with(own, 'first')
  case default
    call work_with(MPI_IN_PLACE, what)
  end select
end subroutine
