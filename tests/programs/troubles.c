/* Jobs with something wrong with them, for `shoal status` to find. Each says when its trouble has begun. */
#include "check.h"

#include <signal.h>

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
        if (rank == CULPRIT % size && argument > 0)
            usleep(1000 * argument);
        step(WORLD);
        if (steps == WARM_STEPS)
            announce();
    }
}

static void offer_even_ranks(void) {
    int pids[size];
    MPI_Gather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, 0, WORLD);
    for (int even = 0; rank == 0 && even < size; even += 2)
        printf("stop %d\n", pids[even]);
    announce();
}

/* Nothing is wrong until the test stops the even ranks. */
static void stoppable(void) {
    for (offer_even_ranks();; usleep(1000))
        step(WORLD);
}

/* Rank 1 waits for SIGUSR2 before it finalizes. With an argument, the others wait for it in a barrier. */
static void gated(void) {
    sigset_t gate;
    sigemptyset(&gate);
    sigaddset(&gate, SIGUSR2);
    sigprocmask(SIG_BLOCK, &gate, NULL);
    offer_even_ranks();
    if (rank == 1)
        sigwait(&gate, &(int){0});
    if (argument)
        MPI_Barrier(WORLD);
}

/* Rank 1 waits for rank 0, whose wait rank 2 could end. The argument is the place of the barrier in the list. */
static void waits_for_either(void) {
    MPI_Comm pair;
    MPI_Request requests[2];
    int partner = argument ? 2 : 1;
    MPI_Comm_split(WORLD, rank == 0 || rank == partner, rank, &pair);
    announce();
    if (rank == 1)
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    while (rank == 2)
        pause();
    MPI_Irecv(NULL, 0, MPI_BYTE, 3 - partner, 0, WORLD, &requests[!argument]);
    MPI_Ibarrier(pair, &requests[argument]);
    MPI_Waitany(2, requests, &(int){0}, MPI_STATUS_IGNORE);
}

/* The even ranks each wait for any other even one. */
static void wildcards(void) {
    MPI_Comm half;
    MPI_Comm_split(WORLD, rank % 2, rank, &half);
    announce();
    if (rank % 2 == 0)
        MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, half, MPI_STATUS_IGNORE);
    MPI_Barrier(WORLD);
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

/* Repeats `work` for ever, or `argument` times if that is not 0. */
static void repeat(void (*work)(void)) {
    for (long steps = 0; argument == 0 || steps < argument; steps++) {
        work();
        if (argument == 0 && steps == 2)
            announce();
    }
}

static void agree_on_step(void) { step(WORLD); }

/* A sleep for work, which ends unevenly where cores are shared, and a long sum. */
static void sum_field(void) {
    static double field[32 << 10];
    usleep(2000);
    MPI_Allreduce(MPI_IN_PLACE, field, LENGTH(field), MPI_DOUBLE, MPI_SUM, WORLD);
}

/* On a torus of rows of 64, with short halos and no collective. */
static void exchange_halos(void) {
    static char halo[512];
    const int strides[] = {1, size - 1, 64, size - 64};
    for (size_t side = 0; side < LENGTH(strides); side++)
        MPI_Sendrecv_replace(halo, sizeof halo, MPI_BYTE, (rank + strides[side]) % size, 0,
                             (rank + size - strides[side]) % size, 0, WORLD, MPI_STATUS_IGNORE);
}

static void transpose(void) {
    int *blocks = calloc(2 * size, sizeof *blocks);
    MPI_Alltoall(blocks, 1, MPI_INT, blocks + size, 1, MPI_INT, WORLD);
    free(blocks);
}

/* Rank 1 is late with a halo, for which rank 2 waits. */
static void pass_late_halo(void) {
    if (rank == 1)
        usleep(100 * 1000);
    if (rank == 1 || rank == 2)
        MPI_Sendrecv(NULL, 0, MPI_BYTE, 3 - rank, 0, NULL, 0, MPI_BYTE, 3 - rank, 0, WORLD, MPI_STATUS_IGNORE);
    step(WORLD);
}

/* The same, but all others take as long. */
static void pass_timely_halo(void) {
    if (rank != 1)
        usleep(100 * 1000);
    pass_late_halo();
}

static void timely_halos(void) { repeat(pass_timely_halo); }
static void late_halos(void) { repeat(pass_late_halo); }
static void only_steps(void) { repeat(agree_on_step); }
static void only_sums(void) { repeat(sum_field); }
static void only_halos(void) { repeat(exchange_halos); }
static void only_transposes(void) { repeat(transpose); }

/* Each rank waits for a message from the next. */
static void deadlocked(void) {
    MPI_Barrier(WORLD);
    announce();
    MPI_Recv(NULL, 0, MPI_BYTE, (rank + 1) % size, 0, WORLD, MPI_STATUS_IGNORE);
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
    const Case cases[] = {CASE(endless_loop), CASE(late), CASE(crossed), CASE(unfinished), CASE(halos),
                          CASE(only_steps), CASE(only_sums), CASE(only_halos), CASE(only_transposes), CASE(bereaved),
                          CASE(deadlocked), CASE(late_halos), CASE(stoppable), CASE(gated), CASE(waits_for_either),
                          CASE(wildcards), CASE(timely_halos)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
