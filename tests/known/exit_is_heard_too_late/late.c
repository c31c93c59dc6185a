/* Rank 0 leaves with a sum pending and spoils its buffer. Only then does rank 1 come to the call. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { COUNT = 600000 };
static int field[COUNT], sums[COUNT], partner;

static void spoil(void *unused) {
    memset(field, 0xff, sizeof field);
    kill(partner, SIGUSR1);
    sleep(1);
}

int main(void) {
    int rank;
    sigset_t signals;
    MPI_Request request;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, NULL);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    partner = getpid();
    MPI_Bcast(&partner, 1, MPI_INT, 1, MPI_COMM_WORLD);
    if (rank == 1) {
        sigwait(&signals, &(int){0});
        MPI_Iallreduce(field, sums, COUNT, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
        int error = MPI_Wait(&request, MPI_STATUS_IGNORE);
        puts(!error && sums[COUNT - 1] ? "BUG: success with wrong data" : "fine"), fflush(stdout);
        return MPI_Finalize();
    }
    MPI_Iallreduce(field, sums, COUNT, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    __attribute__((cleanup(spoil))) int local;
    return 1;
}
