#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { EACH = 64, PEERS = 6, SETTLE_S = 2, WATCH_S = 30 };

int main(void) {
    int rank, size, index, is_done, values[PEERS];
    MPI_Request requests[PEERS];
    MPI_Init(NULL, NULL);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fclose(fopen(getenv("READY"), "w"));
    sleep(SETTLE_S);
    for (int step = 0; step < PEERS; step++)
        MPI_Irecv(&values[step], 1, MPI_INT, (rank + (step + 1) * EACH) % size, 0, MPI_COMM_WORLD, &requests[step]);
    int error = MPI_SUCCESS;
    for (double start = MPI_Wtime(); error == MPI_SUCCESS && MPI_Wtime() < start + WATCH_S; usleep(20000))
        error = MPI_Testany(PEERS, requests, &index, &is_done, MPI_STATUS_IGNORE);
    puts(error == MPI_SUCCESS ? "fine" : "BUG");
    fflush(stdout);
    pause();
}
