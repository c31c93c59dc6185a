#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { EXCHANGES = 1000000, LAST = 2 };
static MPI_Request requests[EXCHANGES];
static int blocks[EXCHANGES][2];

int main(void) {
    int rank, victim = getpid();
    MPI_Comm ring;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Cart_create(MPI_COMM_WORLD, 1, (int[]){LAST + 1}, (int[]){1}, 0, &ring);
    MPI_Comm_set_errhandler(ring, MPI_ERRORS_RETURN);
    for (int number = 0; rank != LAST && number < EXCHANGES; number++)
        MPI_Ineighbor_allgather(&rank, 1, MPI_INT, blocks[number], 1, MPI_INT, ring, &requests[number]);
    MPI_Bcast(&victim, 1, MPI_INT, LAST, MPI_COMM_WORLD);
    if (rank != 0) pause();

    sleep(2);
    kill(victim, SIGSTOP);
    double start = MPI_Wtime();
    int error = MPI_Wait(&requests[EXCHANGES - 1], MPI_STATUS_IGNORE);
    double seconds = MPI_Wtime() - start;
    printf("%s: error %d after %.1f s\n", error != MPI_SUCCESS && seconds <= 10 ? "fine" : "BUG", error, seconds);
    fflush(stdout);
    kill(victim, SIGKILL);
    return MPI_Abort(MPI_COMM_WORLD, 1);
}
