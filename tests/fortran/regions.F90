! Buffers of blocks that are the whole body of a directive. PICKS makes one of them wrong.
subroutine trade(u)
  real :: u(4, 4)
  integer :: picks
  picks = 1
  !$omp parallel
  block
    real :: halo(10)
#ifdef PICKS
    integer :: picks(2)
#endif
    call MPI_Bcast(halo, 10, 0, 0, 0, ierror)
    !$omp critical
    block
      real :: edge(10)
      call MPI_Bcast(edge, 10, 0, 0, 0, ierror)
      associate (x => halo(2:3))
        call MPI_Bcast(x, 2, 0, 0, 0, ierror)
      end associate
    end block
    !$omp end critical
    !$omp barrier
    !$omp do
    do i = 1, 2
      block
        real :: own(10)
        call MPI_Bcast(own, 10, 0, 0, 0, ierror)
      end block
    end do
    !$omp single
    call MPI_Bcast(halo, 10, 0, 0, 0, ierror)
    !$omp end single
    call MPI_Bcast(halo(picks), 2, 0, 0, 0, ierror)
  end block
  !$omp end parallel
  associate (y => u(:, 1))
    !$omp task
    block
      real :: halo(2)
      !$omp task
      halo = 0
      !$omp end task
      !$omp taskwait
      call MPI_Bcast(halo, 2, 0, 0, 0, ierror)
    end block
    !$omp end task
    call MPI_Bcast(y, 4, 0, 0, 0, ierror)
  end associate
end subroutine
