/* Takes SIGTERM for a warning, and goes on. Rank 1 is lost with its keeper once the file `crash` exists. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void warned(int signal) {}

static int model(void *unused) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0)
        puts("ready");
    while (rank == 1 && access("crashed", F_OK) != 0) {
        if (rename("crash", "crashed") == 0)
            kill(getppid(), SIGKILL), pause();
        usleep(10000);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0)
        puts("result");
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    signal(SIGTERM, warned);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
