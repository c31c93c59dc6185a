/* handler STATUS: rank 1 exits with a receive pending, and rank 0 then sends to it. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { FAULT_S = 2, HANDLER_S = 30 };
static char message[32 << 20];

static void compute(void) { sleep(HANDLER_S); }

int main(int argc, char **argv) {
    int rank;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) {
        MPI_Irecv(message, sizeof message, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
        atexit(compute);
        exit(atoi(argv[1]));
    }
    if (rank > 1)
        pause();
    fclose(fopen(getenv("READY"), "w"));
    sleep(FAULT_S);
    double start = MPI_Wtime();
    int error = MPI_Send(message, sizeof message, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    double time = MPI_Wtime() - start;
    printf("%s: error %d after %.1f s\n", error && time < 10 ? "held" : "BUG", error, time);
    fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 1);
}
