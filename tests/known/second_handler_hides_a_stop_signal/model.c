/* The set-up and the steps have different handlers. It waits for a signal at step 20. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static int rank, is_control;
static volatile sig_atomic_t must_stop;
static void leave_at_once(int signal) { _exit(1); }
static void stop_soon(int signal) { must_stop = 1; }

static int model(void *context) {
    int step = 0;
    double heat = rank, total;
    if (!is_control) signal(SIGUSR1, leave_at_once);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("heat", &heat, 1, MPI_DOUBLE);
    signal(SIGUSR1, stop_soon);
    while (step < 40 && !must_stop) {
        MPI_Allreduce(&heat, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        heat++, step++;
        if (step == 20) {
            printf("%d\n", getpid()), fflush(stdout);
            while (!must_stop) usleep(1000);
        }

        if (step % 10 == 0) MPIX_Checkpoint_commit();
    }

    return MPI_SUCCESS;
}

int main(void) {
    is_control = atoi(getenv("CONTROL"));
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
