! It is only compiled, with each SELECTOR in turn.
subroutine associated_buffer(shaped, column)
#ifdef INTERFACE
  use mpi
#else
  use mpi, only: MPI_REAL, MPI_COMM_WORLD
#endif
  type grid
    real, allocatable :: owned(:, :)
    real, pointer :: borrowed(:)
  end type
  type(grid) :: held
  real :: shaped(:), u(4, 4)
  integer :: column, error
  associate (row => u(1, :), buffer => SELECTOR)
    call MPI_Bcast(buffer, 2, MPI_REAL, 0, MPI_COMM_WORLD, error)
    call MPI_Bcast(row(column), 1, MPI_REAL, 0, MPI_COMM_WORLD, error)
    call mpi_own_sum(row)
  end associate
  associate (row => u)
    call MPI_Bcast(row, 2, MPI_REAL, 0, MPI_COMM_WORLD, error)
  end associate
end subroutine
