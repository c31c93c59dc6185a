module private_layer
  use mpi_f08
  private
  public :: greet
contains
  subroutine greet()
    call MPI_Init()
    print '(a)', 'hello'
    call MPI_Finalize()
  end subroutine
end module
