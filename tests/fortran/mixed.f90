! The three bindings and C in one program, under the profiler in profiler.c.
program mixed
  use, intrinsic :: iso_c_binding, only: c_int
  use mpi_f08
  implicit none
  interface
    integer(c_int) function allreduces_seen() bind(c)
      import
    end function
    integer(c_int) function sizes_seen() bind(c)
      import
    end function
    subroutine receive_in_c(comm, status) bind(c)
      import
      integer(c_int), value :: comm
      type(MPI_Status) :: status
    end subroutine
  end interface
  type(MPI_Comm) :: comm
  type(MPI_Request) :: request
  type(MPI_Status) :: status
  integer :: ranks, value

  call MPI_Init()
  call MPI_Comm_dup(MPI_COMM_WORLD, comm)
  call MPI_Comm_size(comm, ranks)
  value = 1
  call sum_with_include(value, comm%MPI_VAL)
  call sum_with_module(value, comm%MPI_VAL)
  call sum_with_f08(value, comm%MPI_VAL)
  call MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_INTEGER, MPI_SUM, comm)
  call PMPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_INTEGER, MPI_SUM, comm)
  call check(value == ranks**5, 'every binding knows MPI_IN_PLACE')
  call check(allreduces_seen() == 4, 'the profiler sees each call once, and none to PMPI')
  call check(sizes_seen() == 1, 'the profiler sees no other call')

  call MPI_Isend(value, 1, MPI_INTEGER, 0, 9, MPI_COMM_SELF, request)
  call receive_in_c(MPI_COMM_SELF%MPI_VAL, status)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  call check(status%MPI_TAG == 9, 'handles and statuses pass between the languages')
  call finish
end program
