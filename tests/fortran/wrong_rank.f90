! Line 5 is a fatal error.
program wrong_rank
    use mpi_f08
    call MPI_Init()
    call MPI_Send([1], 1, MPI_INTEGER, 99, 0, MPI_COMM_WORLD)
    call MPI_Finalize()
end program
