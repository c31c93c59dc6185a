/* Commits every step to disk. It aborts after step STOP. After step FREEZE, its ranks stop, as on frozen nodes. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int rank, step;
static int is(const char *name) { return getenv(name) && atoi(getenv(name)) == step; }

static int model(void *unused) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (rank == 0)
        printf("from step %d\n", step);
    while (step < 10) {
        step++, usleep(5000);
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_wait();
        if (is("STOP"))
            MPI_Abort(MPI_COMM_WORLD, 3);
        if (is("FREEZE") && rank == 0)
            puts("frozen"), fflush(stdout), raise(SIGSTOP);
        if (is("FREEZE"))
            raise(SIGSTOP);
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
