! One thread crashes while another holds the lock of the loader's list nearly all the time, until a signal disturbs it.
module lists
  use, intrinsic :: iso_c_binding
  implicit none
  interface
    integer(c_int) function dl_iterate_phdr(visit, argument) bind(c)
      import
      type(c_funptr), value :: visit
      type(c_ptr), value :: argument
    end function
    integer(c_int) function usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end function
    integer(c_int) function raise(signal) bind(c)
      import
      integer(c_int), value :: signal
    end function
  end interface
contains
  integer(c_int) function linger(object, bytes, argument) bind(c)
    type(c_ptr), value :: object, argument
    integer(c_size_t), value :: bytes
    linger = merge(1, -1, usleep(20000) == 0)
  end function
end module

program lister
  use lists
  use mpi
  use omp_lib
  implicit none
  integer, parameter :: sigfpe = 8
  integer :: error

  call MPI_Init(error)
  !$omp parallel num_threads(2) private(error)
  if (omp_get_thread_num() == 0) then
    error = usleep(100000)
    error = raise(sigfpe)
  else
    do while (dl_iterate_phdr(c_funloc(linger), c_null_ptr) == 1)
      error = usleep(200)
    end do
  end if
  !$omp end parallel
end program
