/* Commits every step to disk. At SIGTERM all ranks agree to stop, and finalize. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static int rank, step;
static volatile sig_atomic_t asked;
static void note(int signal) { asked = 1; }

static int model(void *unused) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    for (int any = 0; step < 2000 && !any;) {
        step++, usleep(20000);
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_wait();
        if (rank == 0 && step == 3)
            puts("step 3"), fflush(stdout);
        any = asked;
        MPI_Allreduce(MPI_IN_PLACE, &any, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0)
        printf("%s at step %d\n", step < 2000 ? "stopped" : "finished", step);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    signal(SIGTERM, note);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
