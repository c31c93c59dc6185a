/* Steps until it gets SIGTERM. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t must_end;
static void note(int signal) { must_end = 1; }

static int model(void *unused) {
    int rank, step = 0, ends = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    printf("rank %d is %d %d\n", rank, getppid(), getpid());
    while (!ends) {
        usleep(20000);
        ends = must_end;
        MPI_Allreduce(MPI_IN_PLACE, &ends, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit();
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    signal(SIGTERM, note);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
