/* Every ten steps it commits, and waits for the disk. At step LAST it says so, and idles until it is killed. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int model(void *unused) {
    int rank, step = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (rank == 0)
        printf("starting at step %d\n", step);
    while (step < 100) {
        usleep(1000);
        if (++step % 10 == 0 && (MPIX_Checkpoint_commit() != MPI_SUCCESS || MPIX_Checkpoint_wait() != MPI_SUCCESS))
            return MPI_ERR_IO;
        if (step == atoi(getenv("LAST")))
            printf("step %d is on disk\n", step), sleep(60);
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
