! The main thread commits while another formats numbers into a string. There is no fault.
! With an argument, it has the files `series`, `again` and `once_more` open.
module basin
  use mpi_f08
  use omp_lib
  implicit none
contains
  subroutine model()
    integer, target :: step
    logical, volatile :: is_done
    character(40) :: text
    integer :: unit
    if (command_argument_count() > 0) then
      open (10, file='series')
      open (11, file='again')
      open (newunit=unit, file='once_more')
    end if
    step = 0
    is_done = .false.
    call MPIX_Checkpoint_protect('step', step, 1, MPI_INTEGER)
    !$omp parallel num_threads(2)
    if (omp_get_thread_num() == 0) then
      do while (step < 300)
        step = step + 1
        call MPIX_Checkpoint_commit()
      end do
      is_done = .true.
    else
      do while (.not. is_done)
        write (text, *) omp_get_wtime()
      end do
    end if
    !$omp end parallel
  end subroutine
end module

program tide
  use basin
  integer :: provided
  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided)
  call MPIX_Run_resilient(model)
  call MPI_Finalize()
end program
