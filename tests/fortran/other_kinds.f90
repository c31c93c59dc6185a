! For another compiler than gfortran: what its modules must not refuse, and with an argument a kind that has no datatype.
program other_kinds
  use mpi_f08
  implicit none
  type particle
    double precision :: mass
    real :: charge
  end type
  type(particle) :: particles(4)
  type(MPI_Datatype) :: datatype
  type(MPI_Win) :: window
  real, allocatable :: nothing(:)
  interface
    subroutine sample_kinds(are_floats) bind(c, name='mpi_shoal_sample_kinds')
      character, intent(in) :: are_floats(*)
    end subroutine
  end interface

  call MPI_Init()
  ! As flang does, which selects reals of 2 bytes.
  if (command_argument_count() > 0) call sample_kinds(spread(achar(0), 1, 7 * 38))
  call MPI_Type_create_f90_real(6, MPI_UNDEFINED, datatype)

  call MPI_Type_create_struct(2, [1, 1], [0_8, 8_8], [MPI_DOUBLE_PRECISION, MPI_REAL], datatype)
  call MPI_Type_commit(datatype)
  particles = particle(1, 2)
  call MPI_Bcast(particles, size(particles), datatype, 0, MPI_COMM_WORLD)

  allocate (nothing(0))
  call MPI_Win_create(nothing, 0_8, 4, MPI_INFO_NULL, MPI_COMM_WORLD, window)
  deallocate (nothing)
  call MPI_Win_free(window)
  call MPI_Finalize()
  print '(a)', 'passed'
end program
