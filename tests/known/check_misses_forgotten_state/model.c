/* usage: model MISTAKE STEP    Twenty steps, or STOP, with a commit after every fifth.
 * Rank 1 crashes once, after that step. No mistake's variable is protected. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static char **words;

static int makes(const char *mistake) { return !strcmp(words[1], mistake); }

static int model(void *context) {
    (void)context;
    int rank, step = 0;
    long first_place = 0, second_place, *level = &first_place, inflow = 0, days = 0, sum = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("level", level, 1, MPI_LONG);
    while (step < 20) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (makes("moves_and_sends"))
            MPI_Allreduce(level, &(long){0}, 1, MPI_LONG, MPI_MAX, MPI_COMM_WORLD);
        inflow += makes("always") || (makes("once") && step == 2);
        /* Freed memory that has a new owner holds addresses and the like, which differ in each process. */
        if (makes("moves") || makes("moves_and_sends"))
            second_place = *level, level = &second_place, first_place = getpid();
        *level += 100 + inflow;
        if (makes("late") && step % 5 == 4)
            *level += ++days;
        if (makes("dormant") && step == 2)
            days = 7;
        if (makes("dormant") && step == 17)
            *level += days;
        if (makes("sums"))
            sum += step;
        if (++step % 5 == 0 && step < 20)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (rank == 1 && step == atoi(words[2]) && mkdir("died", 0700) == 0)
            usleep(200000), raise(SIGKILL);
        if (getenv("STOP") && step == atoi(getenv("STOP")))
            return MPI_SUCCESS;
    }
    *level += sum;
    MPI_Allreduce(MPI_IN_PLACE, level, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0)
        printf("result %ld\n", *level);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    words = argv;
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
