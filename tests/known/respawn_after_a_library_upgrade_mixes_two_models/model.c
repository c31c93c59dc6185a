#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int rate(void);
static int step, sum;

static int model(void *context) {
    int rank, total;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sum = step = 0;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("sum", &sum, 1, MPI_INT);
    while (step < 100) {
        sum += rate();
        if (++step != 50) continue;
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_wait();
        if (rank == 1) printf("saved %d\n", getpid()), fflush(stdout), sleep(30);
    }
    MPI_Allreduce(&sum, &total, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("total %d\n", total);
    return MPI_SUCCESS;
}

int main(void) {
    MPI_Init(NULL, NULL);
    MPIX_Run_resilient(model, NULL);
    MPI_Finalize();
}
