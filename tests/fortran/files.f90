! A file passes through the three bindings. Sections with gaps must be converted to external32 like any other buffer.
program files
  use mpi_f08
  implicit none
  type(MPI_File) :: file
  type(MPI_Request) :: request
  integer(MPI_OFFSET_KIND) :: offset
  integer, asynchronous :: values(6)
  integer :: rank, index
  character(len=1000) :: folder
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL)
  call get_environment_variable('FOLDER', folder)
  call open_file(trim(folder) // '/tide  ', file%MPI_VAL)
  offset = 3 * rank
  values = [(10 * rank + index, index = 1, 6)]
  call MPI_File_write_at_all(file, offset, values(1:5:2), 3, MPI_INTEGER, MPI_STATUS_IGNORE)
  call read_back(file%MPI_VAL, rank)

  call MPI_File_iread_at(file, offset, values(2:6:2), 3, MPI_INTEGER, request)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  call check(all(values == 10 * rank + [1, 1, 3, 3, 5, 5]), 'a nonblocking read into a section')
  call MPI_File_read_at_all_begin(file, offset, values(5:1:-2), 3, MPI_INTEGER)
  call MPI_File_read_at_all_end(file, values(5:1:-2), MPI_STATUS_IGNORE)
  call check(all(values == 10 * rank + [5, 1, 3, 3, 1, 5]), 'a split read into a section')
  call MPI_File_close(file)
  if (rank == 0) call MPI_File_delete(trim(folder) // '/tide', MPI_INFO_NULL)
  call finish
end program

subroutine open_file(name, file)
  implicit none
  include 'mpif.h'
  character(len=*) :: name
  integer :: file, ierror
  call MPI_File_open(MPI_COMM_WORLD, '  ' // name, MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file, ierror)
  call MPI_File_set_view(file, 8_MPI_OFFSET_KIND, MPI_INTEGER, MPI_INTEGER, 'external32', MPI_INFO_NULL, ierror)
end subroutine

subroutine read_back(file, rank)
  use mpi
  implicit none
  integer :: file, rank, values(3), etype, filetype, ierror
  integer(MPI_OFFSET_KIND) :: displacement
  character(len=MPI_MAX_DATAREP_STRING) :: representation
  call MPI_File_get_view(file, displacement, etype, filetype, representation, ierror)
  call check(displacement == 8 .and. filetype == MPI_INTEGER .and. representation == 'external32', 'the view')
  call MPI_File_read_at(file, 3_MPI_OFFSET_KIND * rank, values, 3, MPI_INTEGER, MPI_STATUS_IGNORE, ierror)
  call check(all(values == 10 * rank + [1, 3, 5]), 'a write from a section')
end subroutine
