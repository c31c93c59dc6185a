/* Rank 0 keeps one line of progress in a file, which it never reads. With an argument, rank 1 crashes once. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

static FILE *progress;
static int rank;

static int model(void *crash) {
    int is_spare, step = 0;
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (progress && step == 0)
        rewind(progress);
    while (step < 30) {
        MPI_Barrier(MPI_COMM_WORLD);
        step++;
        if (progress) {
            fprintf(progress, "has done step %2d\n", step);
            rewind(progress);
        }
        if (step % 10 == 0)
            MPIX_Checkpoint_commit();
        if (crash && step == 25 && rank == 1 && !is_spare)
            raise(SIGKILL);
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        progress = fopen("progress", "w+");
        fputs("starting\n", progress);
        fflush(progress);
    }
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
