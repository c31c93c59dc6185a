/* usage: moving WAY    A scheme with two time levels, which says before each commit where they are.
 * WAY is swapped, allocated, followed or twice. With CRASH set, rank 1 crashes once, two steps after an odd commit. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CELLS = 4 };
static int step;
static long *now, *next;

static void protect(void) {
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("now", now, CELLS, MPI_LONG);
}

static int locate(void *pointer, void *buffer, MPI_Count *count, MPI_Datatype *datatype) {
    *(long **)buffer = *(long **)pointer, *count = CELLS, *datatype = MPI_LONG;
    return MPI_SUCCESS;
}

static int model(void *way) {
    int rank;
    long sum;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    step = 0, now = calloc(CELLS, sizeof *now), next = calloc(CELLS, sizeof *next);
    now[0] = rank + 1;
    if (strcmp(way, "followed")) {
        protect();
    } else {
        MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
        MPIX_Checkpoint_follow("now", locate, &now);
    }
    if (!strcmp(way, "twice"))
        MPIX_Checkpoint_protect("now", next, CELLS, MPI_LONG);
    while (step < 20) {
        MPI_Allreduce(now, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        for (int i = 0; i < CELLS; i++)
            next[i] = now[i] + sum;
        long *old = now;
        now = next, next = old;
        if (!strcmp(way, "allocated"))
            next = malloc((CELLS + step) * sizeof *next), free(old);
        if (++step % 5 == 0) {
            if (strcmp(way, "followed"))
                protect();
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        }
        if (getenv("CRASH") && rank == 1 && step == 7 && open("crashed", O_CREAT | O_EXCL, 0600) >= 0)
            raise(SIGKILL);
    }
    if (rank == 0)
        printf("sum %ld\n", sum);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
