/* usage: drifters STEP    Rank 0 of three appends drifters as they arrive. Rank 1 crashes once, after that step.
 * Rank 2 has more work in each step, so rank 1 comes first, except when it has written the output that follows a commit. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { STEPS = 30, INTERVAL = 5, WORK_US = 30000, OUTPUT_US = 90000 };

static int crash_at;

static int model(void *context) {
    (void)context;
    static int step, drifters[STEPS][2];
    int rank, total = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("drifters", drifters, 2 * STEPS, MPI_INT);
    while (step < STEPS) {
        if (rank == 2)
            usleep(WORK_US);
        if (rank > 0)
            MPI_Send(&(int){100 * rank + step}, 1, MPI_INT, 0, step, MPI_COMM_WORLD);
        for (int i = 0; rank == 0 && i < 2; i++)
            MPI_Recv(&drifters[step][i], 1, MPI_INT, MPI_ANY_SOURCE, step, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        if (++step % INTERVAL == 0 && step < STEPS) {
            MPIX_Checkpoint_commit();
            if (rank == 1)
                usleep(OUTPUT_US);
        }
        if (rank == 1 && step == crash_at && mkdir("crashed", 0700) == 0)
            usleep(OUTPUT_US), raise(SIGKILL);
    }
    for (int i = 0; i < STEPS; i++)
        total += drifters[i][0] + drifters[i][1];
    if (rank == 0)
        printf("result %d\n", total);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    crash_at = atoi(argv[1]);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
