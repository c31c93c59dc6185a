! It is only compiled, with each BUFFER in turn.
module lists
  character(:), allocatable :: shared(:)
  type list
    character(:), allocatable :: items(:)
  end type
end module

subroutine deferred(dummy, first)
  use lists
#include "binding.inc"
  character(:), allocatable :: dummy(:), names(:), table(:, :), text
  character(3), allocatable :: fixed(:)
  type(list) :: held
  integer :: first, error
  call inner
contains
  subroutine inner
    block
      character(:), pointer :: local(:)
      if (first > 0) call MPI_Bcast(BUFFER, 3, MPI_CHARACTER, 0, MPI_COMM_WORLD, error)
    end block
  end subroutine
end subroutine
