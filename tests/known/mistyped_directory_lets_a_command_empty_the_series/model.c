/* Writes a record and commits in each step, up to LAST. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static int model(void *series) {
    int step = 0;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    while (step < atoi(getenv("LAST"))) {
        if (series)
            fseek(series, 2 * step, SEEK_SET), fprintf(series, "%d\n", step);
        step++;
        MPIX_Checkpoint_commit();
    }
    return MPI_SUCCESS;
}

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0 && system(": > series"))
        return 1;
    MPIX_Run_resilient(model, rank == 0 ? fopen("series", "r+") : NULL);
    return MPI_Finalize();
}
