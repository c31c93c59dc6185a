/* Reads an optional parameter before MPI_Init, and uses rank 0's. Rank 0 crashes once. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

static int depth = 1;

static int model(void *unused) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Bcast(&depth, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (rank == 0 && open("crashed", O_CREAT | O_EXCL, 0600) >= 0)
        raise(SIGKILL);
    if (rank == 0)
        printf("result %d\n", depth);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    scanf("%d", &depth);
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
