! For flags that widen the default kinds. The argument names a way to describe a buffer.
program kinds
#include "binding.inc"
  HANDLE(MPI_Comm), parameter :: world = MPI_COMM_WORLD
  HANDLE(MPI_Datatype) :: pair
  type point
    real :: x, y
  end type
  type narrow_point
    real(4) :: x, y
  end type
  type(point) :: points(2) = point(1, 2)
  type(narrow_point) :: narrow_points(2)
#ifdef TYPED
  type(MPI_Status) :: status
#else
  integer :: status(MPI_STATUS_SIZE)
#endif
  HANDLE(MPI_Win) :: window
  real, volatile :: exposed(2) = 0
  real :: steps(2)
  real(4) :: narrow(2)
  complex :: wave
  double precision :: wide(2)
  integer(8) :: counts(2) = 1
  character(20) :: what
  integer :: error, rank, ranks, length

  call MPI_Init(error)
  call MPI_Comm_rank(world, rank, error)
  call MPI_Comm_size(world, ranks, error)
  steps = [0.1, 0.2] * (rank + 1)
  narrow = [1, 2] * (rank + 1)
  wide = narrow
  call get_command_argument(1, what)
  select case (what)
  case ('default')
    call MPI_Allreduce(MPI_IN_PLACE, steps, 2, MPI_REAL, MPI_MIN, world, error)
    call check(all(steps == [0.1, 0.2]), 'default reals')
    steps = [-0.1 * rank, 1.0 * rank]
    call MPI_Allreduce(MPI_IN_PLACE, steps, 1, MPI_2REAL, MPI_MINLOC, world, error)
    call check(steps(2) == ranks - 1, 'pairs')
    call MPI_Allreduce((1, 2), wave, 1, MPI_COMPLEX, MPI_SUM, world, error)
    call check(wave == ranks * (1, 2), 'complex numbers')
    call MPI_Allreduce(MPI_IN_PLACE, narrow, 2, MPI_REAL4, MPI_MIN, world, error)
    call check(all(narrow == [1, 2]), 'reals of kind 4')
    narrow = narrow + rank
    call MPI_Bcast(narrow, 2, MPI_REAL4, 0, world, error)
    call check(all(narrow == [1, 2]), 'MPI_REAL4')
  case ('sized')
    call MPI_Allreduce(MPI_IN_PLACE, steps, 2, MPI_DOUBLE_PRECISION, MPI_MIN, world, error)
    call check(all(steps == [0.1, 0.2]), 'as ocean models do')
  case ('derived')
    call MPI_Type_contiguous(2, MPI_REAL, pair, error)
    call MPI_Type_commit(pair, error)
    call MPI_Bcast(steps, 1, pair, 0, world, error)
    call check(all(steps == [0.1, 0.2]), 'a derived datatype of default reals')
  case ('narrow')
    call MPI_Bcast(narrow, 2, MPI_REAL, 0, world, error)
    call check(all(narrow == [1, 2]), 'reals of kind 4 as MPI_REAL')
  case ('narrow_pair')
    call MPI_Type_contiguous(2, MPI_REAL, pair, error)
    call MPI_Type_commit(pair, error)
    call MPI_Bcast(narrow(1), 1, pair, 0, world, error)
  case ('narrow_points')
    call MPI_Bcast(narrow_points, 4, MPI_REAL, 0, world, error)
  case ('half_the_points')
    call MPI_Bcast(narrow_points, 2, MPI_REAL, 0, world, error)
  case ('narrow_named')
    call MPI_Type_contiguous(2, MPI_REAL4, pair, error)
    call MPI_Type_commit(pair, error)
    call MPI_Bcast(narrow(1), 1, pair, 0, world, error)
    call check(all(narrow == [1, 2]), 'a derived datatype for reals of kind 4')
    narrow_points = narrow_point(rank, rank + 1)
    call MPI_Bcast(narrow_points, 4, MPI_REAL4, 0, world, error)
    call check(all(narrow_points%x == 0 .and. narrow_points%y == 1), 'a derived type of them')
    call MPI_Sendrecv_replace(narrow, 2, MPI_REAL4, rank, 0, rank, 0, world, status, error)
    call MPI_Get_count(status, MPI_REAL4, length, error)
    call check(length == 2, 'a count of them')
  case ('c_double')
    call MPI_Allreduce([1d0, 2d0], steps, 2, MPI_DOUBLE, MPI_SUM, world, error)
  case ('padded')
    block
      type particle
        real :: place(3)
        real(8) :: mass
      end type
      type(particle) :: particles(2)
      particles = particle(0.1 + rank, rank)
      call MPI_Type_create_struct(2, [3, 1], [0_8, storage_size(particles) / 8 - 8_8], [MPI_REAL, MPI_REAL8], pair, error)
      call MPI_Type_commit(pair, error)
      call MPI_Bcast(particles, 1, pair, 0, world, error)
      call check(all(particles(1)%place == 0.1), 'a derived type with padding')
    end block
  case ('put')
    call MPI_Win_create(exposed, 16_MPI_ADDRESS_KIND, 1, MPI_INFO_NULL, world, window, error)
    call MPI_Win_fence(0, window, error)
    call MPI_Put(steps, 2, MPI_REAL, rank, 0_MPI_ADDRESS_KIND, 2, MPI_REAL, window, error)
    call MPI_Win_fence(0, window, error)
    call check(all(exposed == steps), 'a put of default reals')
    call MPI_Win_free(window, error)
  case ('counted')
    call MPI_Pack_size(2, MPI_REAL, world, length, error)
    call check(length >= 16, 'room for default reals')
    call MPI_Sendrecv_replace(steps, 2, MPI_REAL, rank, 0, rank, 0, world, status, error)
    call MPI_Get_count(status, MPI_REAL, length, error)
    call check(length == 2, 'a count of default reals')
  case ('points')
    points%y = 0.1 + rank
    call MPI_Bcast(points, 4, MPI_REAL, 0, world, error)
    call check(all(points%y == 0.1), 'a derived type of default reals')
  case ('size')
    call MPI_Type_size(MPI_REAL, length, error)
    call check(length == 8, 'the size of a default real')
  case ('named')
    call MPI_Allreduce(MPI_IN_PLACE, steps, 2, MPI_REAL8, MPI_MIN, world, error)
    call check(all(steps == [0.1, 0.2]), 'MPI_REAL8')
  case ('double')
    call MPI_Bcast(wide, 2, MPI_DOUBLE_PRECISION, 0, world, error)
  case ('integer')
    call MPI_Bcast(counts, 2, MPI_INTEGER, 0, world, error)
  end select
  call finish
end program
