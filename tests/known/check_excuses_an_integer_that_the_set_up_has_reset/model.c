/* A common slip: a single integer gets its first value, which is not zero, after its protect, and not before. Rank 1 crashes once, in step 25. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int model(void *unused) {
    static double gauge[1000];
    int rank, step = 0, floods = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("floods", &floods, 1, MPI_INT);
    MPIX_Checkpoint_protect("gauge", gauge, 1000, MPI_DOUBLE);
    if (step == 0 || atoi(getenv("CONTROL")) != 1) floods = 10;
    while (step < 60) {
        double inflow = 1;
        MPI_Allreduce(MPI_IN_PLACE, &inflow, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        gauge[++step] = inflow;
        floods += step == 5;
        if (step == 25 && rank == 1 && access("late", F_OK)) fclose(fopen("late", "w")), raise(SIGKILL);
        if (step % 10 == 0) MPIX_Checkpoint_commit();
    }
    double total = 0;
    for (int i = 0; i < 1000; i++) total += gauge[i];
    if (rank == 0) printf("total %g floods %d\n", total, floods);
    return MPI_SUCCESS;
}

int main(void) {
    MPI_Init(NULL, NULL);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
