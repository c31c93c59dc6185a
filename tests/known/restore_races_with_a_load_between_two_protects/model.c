/* A resilient stencil whose ranks share their cells by MPI_Win_allocate_shared, and read their neighbours' by loads.
   Usage: model CRASH [barrier]. Rank 1 is killed once, in step CRASH. It restores a large array of its own before its cell.
   The first load comes before the last protect. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { LARGE = 1 << 20 };
static int rank, size, crash, has_barrier;
static double large[LARGE];

static void meet(MPI_Win win) { MPI_Win_sync(win), MPI_Barrier(MPI_COMM_WORLD), MPI_Win_sync(win); }

static int model(void *unused) {
    unsigned long *own, *next;
    int step = 0, unit;
    MPI_Aint bytes;
    MPI_Win win;
    MPI_Win_allocate_shared(sizeof *own, sizeof *own, MPI_INFO_NULL, MPI_COMM_WORLD, &own, &win);
    MPI_Win_shared_query(win, (rank + 1) % size, &bytes, &unit, &next);
    MPI_Win_lock_all(MPI_MODE_NOCHECK, win);
    *own = rank + 1;
    meet(win);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("large", large, rank == 1 ? LARGE : 1, MPI_DOUBLE);
    MPIX_Checkpoint_protect("cell", own, 1, MPI_UNSIGNED_LONG);
    if (has_barrier) meet(win);
    unsigned long ahead = *next, late = 0;
    MPIX_Checkpoint_protect("late", &late, 1, MPI_UNSIGNED_LONG);
    while (step < 40) {
        unsigned long value = 31 * *own + ahead;
        meet(win);
        *own = value;
        meet(win);
        ahead = *next;
        if (++step % 5 == 0) MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (rank == 1 && step == crash && access("crashed", F_OK)) fclose(fopen("crashed", "w")), raise(SIGKILL);
    }
    if (rank == 0) printf("result %lx\n", *own), fflush(stdout);
    MPI_Win_unlock_all(win);
    MPI_Win_free(&win);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    crash = atoi(argv[1]), has_barrier = argc > 2;
    MPIX_Run_resilient(model, NULL);
    MPI_Finalize();
}
