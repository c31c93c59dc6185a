/* Rank 0 says how far it is whenever the operator types a line. Its result does not depend on that. Rank 1 crashes once. */
#include <mpi.h>
#include <mpi-ext.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int pass(void *unused) {
    int rank, is_spare, step = 0;
    char line[80];
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (rank == 0) fputs("running\n", stderr);
    while (step < 40) {
        usleep(50000);
        MPI_Barrier(MPI_COMM_WORLD);
        struct pollfd keys = {0, POLLIN};
        if (rank == 0 && !is_spare && poll(&keys, 1, 0) == 1 && fgets(line, sizeof line, stdin)) fprintf(stderr, "at step %d\n", step);
        if (++step % 10 == 0) MPIX_Checkpoint_commit();
        if (step == 35 && rank == 1 && !is_spare) raise(SIGKILL);
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(pass, NULL);
    return MPI_Finalize();
}
