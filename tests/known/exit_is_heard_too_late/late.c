/* Rank 0 leaves with a send pending and spoils its buffer. Only then does rank 1 come to the call. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { COUNT = 600000 };
static int field[COUNT], partner;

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
        int error = MPI_Recv(field, COUNT, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        puts(!error && field[COUNT - 1] ? "BUG: success with wrong data" : "fine"), fflush(stdout);
        return MPI_Finalize();
    }
    MPI_Isend(field, COUNT, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    __attribute__((cleanup(spoil))) int local;
    return 1;
}
