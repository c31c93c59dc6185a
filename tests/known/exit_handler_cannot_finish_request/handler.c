/* Rank 0 ends with a request pending. Its handler calls a barrier, waits and finalizes. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static MPI_Request request;

static void finish(void) {
    int error = MPI_Barrier(MPI_COMM_WORLD);
    error |= MPI_Wait(&request, MPI_STATUS_IGNORE);
    puts(error ? "BUG: an error" : "fine"), fflush(stdout);
    MPI_Finalize();
}

int main(void) {
    int rank, count = 270000000;
    int *field = calloc(count, sizeof(int));
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    atexit(finish);
    if (rank == 1)
        usleep(500000);
    if (rank == 0)
        MPI_Isend(field, count, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    else
        MPI_Irecv(field, count, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    exit(0);
}
