/* The set-up fills halos, and overwrites two results. Rank 1 crashes once. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

enum { N = 32, STATION = 3 * N + 2 };
static int rank, is_control;

static int model(void *context) {
    static double u[STATION + 2];
    double total = 0;
    int step = 0, low = 1, high = low + N - 1;
    int left = rank ? rank - 1 : MPI_PROC_NULL, right = rank < 2 ? rank + 1 : MPI_PROC_NULL;
    for (int i = low; i <= high; i++) u[i] = 1 + i * .37 + rank * 100;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("u", u, STATION + 2, MPI_DOUBLE);
    if (!is_control) {
    MPI_Sendrecv(u + high, 1, MPI_DOUBLE, right, 0, u + low - 1, 1, MPI_DOUBLE, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(u + low, 1, MPI_DOUBLE, left, 0, u + high + 1, 1, MPI_DOUBLE, right, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    if (rank == 1) u[STATION] = .5, u[STATION + 1] = .25;
    while (step < 40) {
        double own = 0;
        for (int i = low; i <= high; i++) own += u[i];
        MPI_Allreduce(&own, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        for (int i = low; i <= high; i++) u[i] = u[i] * .99 + total * 1e-5;
        step++;
        if (step == 5 && rank == 1) u[STATION] = total, u[STATION + 1] = total / 2;
        if (step == 27 && rank == 1 && mkdir("fault", 0700) == 0) raise(SIGKILL);
        if (step % 10 == 0) MPIX_Checkpoint_commit();
    }
    if (rank == 1) printf("total %.17g, station %.17g\n", total, u[STATION]);
    return MPI_SUCCESS;
}

int main(void) {
    is_control = atoi(getenv("CONTROL"));
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
