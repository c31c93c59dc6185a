/* Rank 1 is lost with its keeper, and its first replacement and keeper get the signal FAULT. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

static int model(void *unused) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && open("first", O_CREAT | O_EXCL, 0600) >= 0)
        kill(getppid(), SIGKILL), pause();
    if (rank == 1 && open("second", O_CREAT | O_EXCL, 0600) >= 0)
        kill(getppid(), atoi(getenv("FAULT"))), raise(atoi(getenv("FAULT")));
    return MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
