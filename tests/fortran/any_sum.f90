! A reduction in a file that names no kind.
module any_sum
  use mpi_f08
  implicit none
  private
  public :: global_sum
contains
  subroutine global_sum(x, datatype)
    type(*) :: x(..)
    integer, intent(in) :: datatype
    call MPI_Allreduce(MPI_IN_PLACE, x, size(x), MPI_Datatype(datatype), MPI_SUM, MPI_COMM_WORLD)
  end subroutine
end module
