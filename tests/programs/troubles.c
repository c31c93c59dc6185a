/* Jobs with something wrong with them, for `shoal status` to find. Each says when its trouble has begun, and none ends. */
#include "check.h"

enum { CULPRIT = 613, WARM_STEPS = 10 };

static void announce(void) {
    if (rank == 0) {
        puts("troubled");
        fflush(stdout);
    }
}

static void step(MPI_Comm comm) {
    double step_s = 1;
    MPI_Allreduce(MPI_IN_PLACE, &step_s, 1, MPI_DOUBLE, MPI_MIN, comm);
}

static void endless_loop(void) {
    MPI_Barrier(WORLD);
    announce();
    for (volatile bool is_lost = rank == CULPRIT; is_lost;) {
    }
    step(WORLD);
}

/* The culprit is `argument` milliseconds late for every step. */
static void late(void) {
    for (long steps = 0;; steps++) {
        if (rank == CULPRIT && argument > 0)
            usleep(1000 * argument);
        step(WORLD);
        if (steps == WARM_STEPS)
            announce();
    }
}

/* The culprit is in a collective of the odd ranks, who are all in one of the world. */
static void crossed(void) {
    MPI_Comm half;
    MPI_Comm_split(WORLD, rank % 2, rank, &half);
    announce();
    if (rank == CULPRIT)
        MPI_Barrier(half);
    step(WORLD);
}

/* All but the culprit start a barrier. Some wait for it, some poll, and some go on to another group. */
static void unfinished(void) {
    MPI_Comm half;
    MPI_Request request;
    MPI_Comm_split(WORLD, rank % 2, rank, &half);
    announce();
    if (rank == CULPRIT)
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Ibarrier(WORLD, &request);
    if (rank % 2 == 0)
        step(half);
    for (int is_done = 0; rank == 2 && !is_done; usleep(1000))
        MPI_Test(&request, &is_done, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

/* At each step, some ranks pass a halo to the one that is `argument` further on. */
static void halos(void) {
    static char out[64 << 10], in[sizeof out];
    for (long steps = 0;; steps++) {
        if (rank % 16 == 0)
            MPI_Sendrecv(out, sizeof out, MPI_BYTE, (rank + argument) % size, 0, in, sizeof in, MPI_BYTE,
                         (rank + size - argument) % size, 0, WORLD, MPI_STATUS_IGNORE);
        step(WORLD);
        if (steps == WARM_STEPS)
            announce();
    }
}

/* The culprit is killed, and the others go on without it. */
static void bereaved(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 0)
        MPI_Recv(NULL, 0, MPI_BYTE, CULPRIT, 0, WORLD, MPI_STATUS_IGNORE);
    announce();
    for (;;)
        pause();
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(endless_loop), CASE(late), CASE(crossed), CASE(unfinished), CASE(halos), CASE(bereaved)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
