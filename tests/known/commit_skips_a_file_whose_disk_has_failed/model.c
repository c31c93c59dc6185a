/* Rank 0 appends a line to a series in each step, and checks every call. To make that repeatable, it protects the file's length,
 * and cuts the file back to that when a pass begins. At step 15 the script `spoil` runs. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int model(void *unused) {
    long step = 0, length = 0;
    int rank;
    FILE *file = NULL;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("length", &length, 1, MPI_LONG);
    if (rank == 0 && (!(file = fopen("disk/series", "a")) || ftruncate(fileno(file), length) != 0))
        return MPI_ERR_IO;
    while (step < 50) {
        MPI_Barrier(MPI_COMM_WORLD);
        step++;
        if (rank == 0) {
            length += fprintf(file, "%ld\n", step);
            if (ferror(file) || (step == 15 && system("sh spoil") != 0))
                return MPI_ERR_IO;
        }
        if (step % 10 == 0 && step < 50)
            usleep(10000), MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
    }
    return file && fclose(file) != 0 ? MPI_ERR_IO : MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
