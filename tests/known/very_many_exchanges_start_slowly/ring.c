#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

enum { REQUESTS = 200000 };
static MPI_Request requests[REQUESTS];
static int blocks[REQUESTS][2];

static void on_alarm(int signal) {
    puts("BUG: the exchanges have not all started and failed after 20 s");
    _exit(0);
}

/* The last rank finalizes instead, once the others have started them all. */
int main(void) {
    int rank, size;
    MPI_Comm ring;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Cart_create(MPI_COMM_WORLD, 1, &size, (int[]){1}, 0, &ring);
    MPI_Comm_set_errhandler(ring, MPI_ERRORS_RETURN);
    signal(SIGALRM, on_alarm);
    alarm(20);
    int count = rank < size - 1 ? REQUESTS : 0;
    for (int number = 0; number < count; number++)
        MPI_Ineighbor_allgather(&rank, 1, MPI_INT, blocks[number], 1, MPI_INT, ring, &requests[number]);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
    puts("held");
    return MPI_Finalize();
}
