/* Rank 1 crashes, and its first replacement raises the signal FAULT. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>

static int model(void *unused) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && open("first", O_CREAT | O_EXCL, 0600) >= 0)
        raise(SIGKILL);
    if (rank == 1 && open("second", O_CREAT | O_EXCL, 0600) >= 0)
        raise(atoi(getenv("FAULT")));
    return MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
