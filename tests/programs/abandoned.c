/* usage: abandoned HABIT    Twenty steps, with a commit after every fifth. Rank 1 crashes once, after step 13.
 * Each step frees the block of the array that was protected, and allocates until it has that again.
 *
 *   keeps    the array lives on in it
 *   varies   the array is elsewhere, and the block's new owner stores what differs in each process
 *   rests    the same, but it stores a constant
 *
 * A second array is constant, and is resized in its place. */
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int model(void *habit) {
    int rank, step = 0;
    long *volatile block = calloc(1, sizeof(long));
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("level", block, 1, MPI_LONG);
    long level = *block, *volatile depth = calloc(1, sizeof(long));
    MPIX_Checkpoint_protect("depth", depth, 1, MPI_LONG);
    while (step < 20) {
        MPI_Barrier(MPI_COMM_WORLD);
        level += 100;
        depth = realloc(depth, sizeof(long));
        uintptr_t address = (uintptr_t)block;
        free(block);
        do
            block = malloc(sizeof(long));
        while ((uintptr_t)block != address);
        *block = !strcmp(habit, "keeps") ? level : !strcmp(habit, "varies") ? getpid() : 0;
        if (++step % 5 == 0 && step < 20)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (rank == 1 && step == 13 && mkdir("died", 0700) == 0)
            raise(SIGKILL);
    }
    if (rank == 0)
        printf("result %ld\n", level);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
