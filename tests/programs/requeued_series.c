/* Rank 0 adds a line to `series` in each of 350 steps. Each pass first cuts the file back to its length at the checkpoint. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static long step, length;

static int model(void *unused) {
    (void)unused;
    int rank, series = -1;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("length", &length, 1, MPI_LONG);
    if (rank == 1)
        dprintf(creat("pid-1", 0600), "%d\n", getpid());
    if (rank == 0 && ftruncate(series = open("series", O_WRONLY | O_CREAT | O_APPEND, 0600), length) != 0)
        return MPI_ERR_IO;
    while (step < 350) {
        usleep(100000), step++;
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0)
            length += dprintf(series, "%ld\n", step);
        if (step % 5 == 0)
            MPIX_Checkpoint_commit();
    }
    if (rank == 0)
        puts("finished");
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
