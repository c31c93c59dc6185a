/* It opens its series once it knows its step, and fails at step STOP. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static int rank, is_control;

static int model(void *context) {
    int step = 0;
    double heat = rank, total;
    FILE *series = is_control && rank == 0 ? fopen("series", "w") : NULL;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("heat", &heat, 1, MPI_DOUBLE);
    if (rank == 0 && !series) series = fopen("series", step ? "r+" : "w");
    while (step < 40) {
        MPI_Allreduce(&heat, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        heat++, step++;
        if (series) fseek(series, (step - 1) * 8, SEEK_SET), fwrite(&total, 8, 1, series);
        if (step == atoi(getenv("STOP"))) MPIX_Checkpoint_commit(), MPIX_Checkpoint_sync(), MPI_Abort(MPI_COMM_WORLD, 9);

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
