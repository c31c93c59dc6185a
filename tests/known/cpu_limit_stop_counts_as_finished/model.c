/* It stops when its processor time is up. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static int rank, is_control;
#include <sys/resource.h>
static volatile sig_atomic_t must_stop;
static void stop_soon(int signal) { must_stop = 1; }

static int model(void *context) {
    int step = 0;
    double heat = rank, total;
    struct rlimit limit;
    signal(SIGXCPU, stop_soon), signal(SIGTERM, stop_soon);
    getrlimit(RLIMIT_CPU, &limit), limit.rlim_cur = 2, setrlimit(RLIMIT_CPU, &limit);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("heat", &heat, 1, MPI_DOUBLE);

    while (step < 40 && !must_stop) {
        MPI_Allreduce(&heat, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        heat++, step++;
        if (step == 20 && is_control && fork() == 0) kill(getppid(), SIGTERM), _exit(0);
        while (step == 20 && !must_stop) {}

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
