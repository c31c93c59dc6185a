/* Losing ranks of the resilient loop for good. A model that only dies is started again by its keeper, which still has its checkpoints. */
#ifndef VICTIMS_H
#define VICTIMS_H

#include "check.h"

#include <signal.h>

static inline bool has_restarted(void) {
    int flag;
    MPIX_Is_replacement(&flag);
    return flag;
}

/* A model dies with its keeper. */
static inline void lose_own_rank(void) {
    kill(getppid(), SIGKILL);
    for (;;)
        pause();
}

/* Sends the signal to the keepers and the models of the ranks in the mask. All ranks call it.
 * The lowest victim does it, itself last. It first stops its own keeper, which would end it on hearing of the others. */
static inline void signal_ranks(long victims, int number) {
    int pids[size][2];
    MPI_Allgather((int[]){getppid(), getpid()}, 2, MPI_INT, pids, 2, MPI_INT, WORLD);
    if (!victims || rank != __builtin_ctzl(victims))
        return;
    kill(getppid(), SIGSTOP);
    for (int victim = size - 1; victim >= 0; victim--)
        if (victims >> victim & 1)
            kill(pids[victim][0], number), kill(pids[victim][1], number);
}

#endif
