! For -fdefault-real-8. It moves reals of 4 or 8 bytes, by their size's name, to a file or window that is described with MPI_REAL.
program viewed
  use mpi
  implicit none
  real(4) :: narrow(2) = 1
  real(8) :: wide(2) = [1, 2]
  real(8), asynchronous :: got(2) = 0
  character(20) :: what
  character(4096) :: path
  integer :: error, file, window, pair, rank

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call get_command_argument(0, path)
  call get_command_argument(1, what)
  call MPI_Type_contiguous(2, MPI_REAL, pair, error)
  call MPI_Type_commit(pair, error)

  call MPI_File_open(MPI_COMM_WORLD, trim(path)//'.data', MPI_MODE_CREATE + MPI_MODE_RDWR, MPI_INFO_NULL, file, error)
  call MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL, error)
  call MPI_File_set_view(file, 0_8, MPI_BYTE, pair, 'native', MPI_INFO_NULL, error)
  call MPI_File_write_all(file, narrow, merge(2, 0, what == 'file'), MPI_REAL4, MPI_STATUS_IGNORE, error)
  call MPI_File_write_all(file, wide, 2, MPI_REAL8, MPI_STATUS_IGNORE, error)
  call MPI_File_read_at(file, 0_8, got, 2, MPI_REAL, MPI_STATUS_IGNORE, error)
  call check(all(got == wide), 'the file')
  call MPI_Barrier(MPI_COMM_WORLD, error)
  call MPI_File_set_view(file, 0_8, MPI_REAL4, MPI_REAL4, 'native', MPI_INFO_NULL, error)
  call MPI_File_write_all(file, narrow, 2, MPI_REAL4, MPI_STATUS_IGNORE, error)
  call MPI_File_close(file, error)

  got = 0
  call MPI_Win_create(got, 16_8, 1, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
  call MPI_Win_fence(0, window, error)
  if (what == 'window') then
    call MPI_Put(narrow, 2, MPI_REAL4, rank, 0_8, 1, pair, window, error)
  else
    call MPI_Put(wide, 2, MPI_REAL8, rank, 0_8, 1, pair, window, error)
  end if
  call MPI_Win_fence(0, window, error)
  call check(all(got == wide), 'the window')
  call MPI_Win_free(window, error)
  call finish
end program
