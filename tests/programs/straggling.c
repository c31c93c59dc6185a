/* A resilient model whose rank 2 is late for every step. The first process of rank 1 stops for good. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int model(void *unused) {
    (void)unused;
    int rank, is_replacement, error = MPI_SUCCESS;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_replacement);
    for (long step = 0; !error; step++) {
        usleep(rank == 2 ? 100000 : 1000);
        if (rank == 1 && step == 10 && is_replacement)
            fputs("the spare has stepped\n", stderr);
        else if (rank == 1 && step == 10)
            raise(SIGSTOP);
        error = MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    return error;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
