/* Each of TRACERS tracers gains 1 in each of 30 steps. The first job is killed at step 10. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int model(void *unused) {
    int step = 0;
    double tracers[4] = {0};
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("tracers", tracers, TRACERS, MPI_DOUBLE);
    while (step < 30) {
        for (int i = 0; i < TRACERS; i++)
            tracers[i]++;
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit();
        if (step == 10 && getenv("FIRST"))
            MPIX_Checkpoint_wait(), usleep(200000), raise(SIGKILL);
    }
    printf("the last tracer is %g\n", tracers[3]);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
