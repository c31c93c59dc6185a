/* Each snapshot gets the symbolic link `latest`. Rank 1 crashes once. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static int rank, is_control;

static void snapshot(int step) {
    char name[32];
    sprintf(name, "state_%02d", step);
    FILE *file = fopen(name, "w");
    fprintf(file, "state of step %d\n", step), fclose(file);
    if (step > 0 || !is_control) unlink("latest"), symlink(name, "latest");
}

static int model(void *context) {
    int step = 0;
    double heat = rank, total;
    if (rank == 0) snapshot(0);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("heat", &heat, 1, MPI_DOUBLE);

    while (step < 40) {
        MPI_Allreduce(&heat, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        heat++, step++;
        if (rank == 0 && step % 10 == 0 && step < 30) snapshot(step);
        if (step == 27 && rank == 1 && mkdir("fault", 0700) == 0) raise(SIGKILL);
        if (step % 10 == 0) MPIX_Checkpoint_commit();
    }

    return MPI_SUCCESS;
}

int main(void) {
    is_control = atoi(getenv("CONTROL"));
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
