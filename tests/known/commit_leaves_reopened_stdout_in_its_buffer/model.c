/* Rank 0 appends a line to a series in each step, by `printf`. To make that repeatable, it protects the file's length, and cuts the
 * file back to that when a pass begins. It crashes once, after step 25. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int model(void *reopens) {
    long step = 0, length = 0;
    int rank, is_spare;
    FILE *file = NULL;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("length", &length, 1, MPI_LONG);
    if (rank == 0) {
        file = atoi(reopens) ? freopen("series", "a", stdout) : fopen("series", "a");
        if (!file || ftruncate(fileno(file), length) != 0)
            return MPI_ERR_IO;
    }
    while (step < 30) {
        MPI_Barrier(MPI_COMM_WORLD);
        step++;
        if (rank == 0)
            length += fprintf(file, "%ld\n", step);
        if (step % 10 == 0)
            MPIX_Checkpoint_commit();
        if (step == 25 && rank == 0 && !is_spare)
            raise(SIGKILL);
    }
    return file && fflush(file) != 0 ? MPI_ERR_IO : MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
