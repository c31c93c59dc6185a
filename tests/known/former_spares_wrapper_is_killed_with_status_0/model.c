/* Rank 1 crashes, and later so does the first spare that takes its place. That one leaves a mark for its wrapper. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>

static int model(void *mark) {
    int rank, is_spare, step = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    while (step < 30) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit();
        if (rank == 1 && step == 15 && !is_spare)
            raise(SIGKILL);
        if (rank == 1 && step == 25 && mkdir("once", 0700) == 0) {
            creat(mark, 0600);
            raise(SIGKILL);
        }
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, getenv("MARK"));
    return MPI_Finalize();
}
