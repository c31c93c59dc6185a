/* Rank 1 is stopped once. With an argument, so is its process group. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int model(void *group) {
    int rank, is_spare, step = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    while (step < 30) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit();
        if (step == 15 && rank == 1 && !is_spare)
            kill(group ? 0 : getpid(), SIGSTOP);
    }
    puts("result");
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
