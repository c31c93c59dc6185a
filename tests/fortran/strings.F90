! Copies the second of three names, which it passes as a section or as an element.
program strings
  use BINDING
  implicit none
  character(:), allocatable :: names(:)
  character(10) :: how
  character(4) :: got
  integer :: error
  call MPI_Init(error)
  call get_command_argument(1, how)
  allocate (character(4) :: names(3))
  names(2) = 'salt'
  if (how == 'section') then
    call MPI_Allgather(names(2:3), 4, MPI_CHARACTER, got, 4, MPI_CHARACTER, MPI_COMM_SELF, error)
  else
    call MPI_Allgather(names(2), 4, MPI_CHARACTER, got, 4, MPI_CHARACTER, MPI_COMM_SELF, error)
  end if
  print '(a)', got
  call MPI_Finalize(error)
end program
