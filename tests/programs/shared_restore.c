/* usage: shared_restore load|send    Two ranks count their steps in a shared window. Rank 1 crashes once, and then restores its cell late.
 * With `load`, rank 0 looks at that cell right after its own protects. With `send`, rank 1 needs a message of rank 0's first. */
#include "check.h"

#include <signal.h>
#include <sys/stat.h>

static int model(void *way) {
    int step = 0, *own, *other, unit;
    MPI_Aint bytes;
    MPI_Win window;
    MPI_Win_allocate_shared(sizeof *own, sizeof *own, MPI_INFO_NULL, WORLD, &own, &window);
    MPI_Win_shared_query(window, 1 - rank, &bytes, &unit, &other);
    bool sends = !strcmp(way, "send");
    *own = 0;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (rank == 1 && sends)
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    else if (rank == 1)
        usleep(100000);
    MPIX_Checkpoint_protect("cell", own, 1, MPI_INT);
    if (rank == 0 && sends)
        MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
    if (sends)
        MPI_Barrier(WORLD);
    while (step < 10) {
        CHECK(*other == step, "the neighbour's cell has %d in step %d", *other, step);
        MPI_Barrier(WORLD);
        *own = ++step;
        MPI_Barrier(WORLD);
        if (step == 5)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (step == 9 && rank == 1 && !mkdir("fault", 0700))
            raise(SIGKILL);
    }
    return MPI_Win_free(&window);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
