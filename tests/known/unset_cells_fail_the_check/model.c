/* The field's first and last cells are never used. Each step copies them from a work array, which the output also uses.
 * Rank 1 crashes once, after step 13. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>

enum { CELLS = 100 };

static int model(void *context) {
    (void)context;
    static double field[CELLS], work[CELLS];
    int rank, step = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("field", field, CELLS, MPI_DOUBLE);
    while (step < 20) {
        MPI_Barrier(MPI_COMM_WORLD);
        for (int i = 1; i < CELLS - 1; i++)
            work[i] = field[i] + i;
        memcpy(field, work, sizeof field);
        if (++step % 5 == 0) {
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
            MPI_Allreduce(field + 1, work, CELLS - 2, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        }
        if (rank == 1 && step == 13 && mkdir("crashed", 0700) == 0)
            raise(SIGKILL);
    }
    if (rank == 0)
        printf("result %g\n", work[0]);
    return MPI_SUCCESS;
}

int main(void) {
    MPI_Init(NULL, NULL);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
