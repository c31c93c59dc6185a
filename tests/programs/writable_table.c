/* A table is opened before the loop, in the mode of the argument. Each pass reads all of it, and forgets to rewind. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

static int model(void *table) {
    int rank, is_spare, inflow = 0, step = 0, level = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    for (int source; fscanf(table, "%d", &source) == 1;) inflow += source;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("level", &level, 1, MPI_INT);
    while (step < 30) {
        MPI_Barrier(MPI_COMM_WORLD);
        level += inflow;
        if (++step % 10 == 0) MPIX_Checkpoint_commit();
        if (step == 25 && rank == 1 && !is_spare) raise(SIGKILL);
    }
    if (rank == 0) printf("level %d\n", level);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, fopen("sources", argv[1]));
    return MPI_Finalize();
}
