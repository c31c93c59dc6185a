! The units
! The library can flush and place only gfortran's units. With another compiler these stand before its procedures, and are linked
! only into a program that calls one. Without them, a recovery would lose records that a commit had confirmed.
module mpi_shoal_units
  use, intrinsic :: iso_fortran_env, only: error_unit, output_unit
  implicit none
  ! Nothing lists the units, so each number is asked about. Those of NEWUNIT= are negative.
  integer, parameter :: lowest_unit = -4096, highest_unit = 9999
  abstract interface
    subroutine resilient_function()
    end subroutine
  end interface
  procedure(resilient_function), pointer :: programs_model => null()
contains
  ! A scratch file has no name, and ends with its process. A standard unit counts once the program has opened a file on it.
  logical function may_write_a_file(unit)
    integer, intent(in) :: unit
    logical :: is_opened, is_named
    character(7) :: can_write
    character(16) :: name
    integer :: status
    may_write_a_file = .false.
    inquire (unit, opened=is_opened, iostat=status)
    if (status /= 0) return
    if (.not. is_opened) return
    inquire (unit, named=is_named, name=name, write=can_write)
    if (.not. is_named .or. can_write == 'NO') return
    if (name == 'stdout' .or. name == 'stderr' .or. name(:6) == '/proc/') return
    may_write_a_file = name(:5) /= '/dev/' .or. name(:9) == '/dev/shm/'
  end function

  subroutine refuse(unit, why)
    integer, intent(in) :: unit
    character(*), intent(in) :: why
    character(4096) :: name
    inquire (unit, name=name)
    write (error_unit, '(4a)') 'shoal: the file ', trim(name), ' ', why
    flush (error_unit)
    error stop 1
  end subroutine

  subroutine flush_units()
    integer :: unit, status
    flush (output_unit, iostat=status)
    flush (error_unit, iostat=status)
    do unit = lowest_unit, highest_unit
      if (.not. may_write_a_file(unit)) cycle
      flush (unit, iostat=status)
      if (status > 0) call refuse(unit, 'cannot be written')
    end do
  end subroutine

  subroutine pass()
    call programs_model
    call flush_units
  end subroutine

  ! After a recovery such a unit would stand where the set-up has left it, and write over what was committed.
  subroutine refuse_early_units()
    integer :: unit
    do unit = lowest_unit, highest_unit
      if (may_write_a_file(unit)) call refuse(unit, 'is open for writing as the resilient loop begins, which needs gfortran; ' &
        // "close it and open it in the loop, or give it action='read'")
    end do
  end subroutine
end module

subroutine MPIX_Run_resilient(model, ierror)
  use mpi_shoal_units
  implicit none
  procedure(resilient_function) :: model
  integer, intent(out) :: ierror
  external :: PMPIX_Run_resilient
  call refuse_early_units
  programs_model => model
  call PMPIX_Run_resilient(pass, ierror)
end subroutine

subroutine MPIX_Run_resilient_f08(model, ierror)
  use mpi_shoal_units, only: resilient_function
  implicit none
  procedure(resilient_function) :: model
  integer, optional, intent(out) :: ierror
  integer :: code
  external :: MPIX_Run_resilient
  call MPIX_Run_resilient(model, code)
  if (present(ierror)) ierror = code
end subroutine

subroutine MPIX_Checkpoint_commit(ierror)
  use mpi_shoal_units, only: flush_units
  implicit none
  integer, intent(out) :: ierror
  external :: PMPIX_Checkpoint_commit
  call flush_units
  call PMPIX_Checkpoint_commit(ierror)
end subroutine

subroutine MPIX_Checkpoint_commit_f08(ierror)
  implicit none
  integer, optional, intent(out) :: ierror
  integer :: code
  external :: MPIX_Checkpoint_commit
  call MPIX_Checkpoint_commit(code)
  if (present(ierror)) ierror = code
end subroutine
