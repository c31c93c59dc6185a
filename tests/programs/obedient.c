/* On SIGTERM or SIGINT, a rank finishes its step and exits with a failure, so that nobody takes the run for complete. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t must_end;
static void note(int signal) { must_end = signal; }

static int model(void *unused) {
    (void)unused;
    int rank, step = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    printf("rank %d is %d from step %d\n", rank, getpid(), step);
    while (step < 30) {
        /* The ranks' work is uneven. */
        struct timespec work = {0, rank * 400000000L};
        while (nanosleep(&work, &work) != 0) {}
        if (must_end)
            exit(1);
        MPI_Barrier(MPI_COMM_WORLD);
        step++;
        if (rank == 0)
            printf("step %d\n", step);
        MPIX_Checkpoint_commit();
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    signal(SIGTERM, note), signal(SIGINT, note);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
