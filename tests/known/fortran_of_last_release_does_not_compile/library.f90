module library
  use mpi
  integer :: levels = 3
end module
