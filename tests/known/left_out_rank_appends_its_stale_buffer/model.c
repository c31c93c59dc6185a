/* Rank 0 appends a line to a series in each step. To make that repeatable, it protects the file's length, and cuts the
 * file back to that when a pass begins. The first rank 0 is paused inside a barrier after step 15. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static int model(void *unused) {
    long step = 0, length = 0;
    int rank;
    FILE *file = NULL;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("length", &length, 1, MPI_LONG);
    if (rank == 0 && (!(file = fopen("series", "a")) || ftruncate(fileno(file), length) != 0))
        return MPI_ERR_IO;
    while (step < 30) {
        MPI_Barrier(MPI_COMM_WORLD);
        step++;
        if (rank == 0)
            length += fprintf(file, "%ld\n", step), printf("step %ld in %d\n", step, getpid());
        if (step % 10 == 0)
            MPIX_Checkpoint_commit();
        /* Two long steps, which the script ends. */
        while (rank == 1 && (step == 15 || step == 25) && access(step == 15 ? "go15" : "go25", F_OK) != 0)
            usleep(10000);
    }
    return file && fclose(file) != 0 ? MPI_ERR_IO : MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
