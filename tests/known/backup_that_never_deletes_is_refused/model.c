/* Commits every step to disk, and aborts after step LAST. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int step;

static int model(void *last) {
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    printf("from step %d\n", step);
    while (step < 10) {
        step++, usleep(5000);
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_wait();
        if (step == atoi(last))
            MPI_Abort(MPI_COMM_WORLD, 3);
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, getenv("LAST"));
    return MPI_Finalize();
}
