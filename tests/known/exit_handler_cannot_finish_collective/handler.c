/* Rank 0 ends with status 1 and a request pending. Its handler calls a barrier, waits and finalizes. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { COUNT = 600000 };
static int field[COUNT], result[COUNT];
static MPI_Request request;

static void finish(void) {
    int error = MPI_Barrier(MPI_COMM_WORLD);
    error |= MPI_Wait(&request, MPI_STATUS_IGNORE);
    puts(error ? "BUG: an error" : "fine"), fflush(stdout);
    MPI_Finalize();
}

int main(int argc, char **argv) {
    int rank, is_sum = !strcmp(argv[1], "sum");
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    atexit(finish);
    if (rank == 1)
        usleep(500000);
    if (is_sum)
        MPI_Iallreduce(field, result, COUNT, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    else if (rank == 0)
        MPI_Isend(field, COUNT, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    else
        MPI_Irecv(result, COUNT, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    if (is_sum)
        exit(rank == 0);
    return rank == 0;
}
