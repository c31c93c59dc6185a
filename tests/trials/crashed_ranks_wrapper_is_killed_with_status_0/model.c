/* Prints a line for each step. Rank 0 is lost once with its keeper, after it has committed step 5. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int model(void *unused) {
    int rank, step = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    while (step < 10) {
        if (rank == 0 && step == 5 && open("crashed", O_CREAT | O_EXCL, 0600) >= 0)
            kill(getppid(), SIGKILL), pause();
        step++;
        if (rank == 0)
            printf("step %d\n", step);
        MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
