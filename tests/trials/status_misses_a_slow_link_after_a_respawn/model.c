/* Steps until the file `end` exists. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int model(void *unused) {
    int rank, step = 0, ends = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    printf("rank %d is %d from step %d\n", rank, getpid(), step);
    while (!ends) {
        usleep(10000);
        ends = access("end", F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &ends, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit();
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
