/* Ranks that are slow and alive. Under the default handler any false alarm ends the job. */
#include "check.h"
#include <sys/mman.h>
#include <sys/prctl.h>

static void compute(double seconds) {
    struct timespec start, now;
    clock_gettime(CLOCK_MONOTONIC, &start);
    do
        clock_gettime(CLOCK_MONOTONIC, &now);
    while ((now.tv_sec - start.tv_sec) + 1e-9 * (now.tv_nsec - start.tv_nsec) < seconds);
}

/* The last rank computes for `argument` seconds. One rank waits for it by name, one by wildcard, one in a
 * synchronous send, and the rest in a collective. */
static void one_rank_computes(void) {
    int slow = size - 1, word = rank, sum;
    CHECK(size > 4, "too few ranks for every kind of wait");
    MPI_Barrier(WORLD);
    if (rank == slow) {
        compute(argument);
        MPI_Send(&rank, 1, MPI_INT, 0, 0, WORLD);
        MPI_Send(&rank, 1, MPI_INT, 1, 0, WORLD);
        MPI_Recv(&word, 1, MPI_INT, 2, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(word == 2, "got %d", word);
    } else if (rank < 2) {
        MPI_Recv(&word, 1, MPI_INT, rank == 0 ? slow : MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(word == slow, "got %d", word);
    } else if (rank == 2) {
        MPI_Ssend(&word, 1, MPI_INT, slow, 0, WORLD);
    }
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, WORLD);
    CHECK(sum == size * (size - 1) / 2, "got %d", sum);
}

/* The last rank stays away from a barrier until it hears that the barrier has failed. */
static void one_rank_misses_the_deadline(void) {
    int slow = size - 1, length;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == slow)
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    int error = MPI_Barrier(WORLD);
    CHECK(error != MPI_SUCCESS, "a barrier succeeded without rank %d", slow);
    char text[MPI_MAX_ERROR_STRING];
    MPI_Error_string(error, text, &length);
    fprintf(stderr, "%s\n", text);
    if (rank == 0)
        MPI_Send(NULL, 0, MPI_BYTE, slow, 0, WORLD);
}

/* A link between nodes 1 and 2 of 4x2 goes bad while all sleep. The second rank of each is late for a transpose. */
static void a_link_breaks_before_late_ranks(void) {
    enum { WORDS = 4000, RANKS = 8, LATE_S = 11 };
    static int sent[RANKS * WORDS], received[RANKS * WORDS];
    for (int i = 0; i < RANKS * WORDS; i++) sent[i] = rank + RANKS * i;
    MPI_Barrier(WORLD);
    double start = MPI_Wtime();
    sleep(argument + (rank == 3 || rank == 5 ? LATE_S : 0));
    MPI_Alltoall(sent, WORDS, MPI_INT, received, WORDS, MPI_INT, WORLD);
    CHECK(MPI_Wtime() - start < argument + LATE_S + 10, "it ended after %.1f s", MPI_Wtime() - start);
    for (int i = 0; i < RANKS * WORDS; i++)
        CHECK(received[i] == i / WORDS + RANKS * (rank * WORDS + i % WORDS), "word %d is wrong", i);
}

/* Node 2 of 4x2 loses TCP while all sleep. The second ranks of nodes 1 and 2 stay away from an allreduce until they hear
 * that it has failed, so no data ever tries to cross. */
static void a_node_is_cut_off_before_late_ranks(void) {
    int word = 1;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "the link broke too soon");
    sleep(argument);
    if (rank == 3 || rank == 5)
        MPI_Recv(NULL, 0, MPI_BYTE, rank - 1, 0, WORLD, MPI_STATUS_IGNORE);
    double start = MPI_Wtime();
    CHECK(MPI_Allreduce(MPI_IN_PLACE, &word, 1, MPI_INT, MPI_MAX, WORLD) != MPI_SUCCESS, "no error");
    CHECK(MPI_Wtime() - start < 10, "the error took %.1f s", MPI_Wtime() - start);
    if (rank == 2 || rank == 4)
        MPI_Send(NULL, 0, MPI_BYTE, rank + 1, 0, WORLD);
    /* The node is heard again before anybody finalizes. */
    while (MPI_Wtime() - start < 13) sleep(1);
}

/* Holds the address space's lock. Every page is the one of zeroes, so only their tables take memory. */
static double populate_seconds(size_t gib) {
    double start = MPI_Wtime();
    void *pages = mmap(NULL, gib << 30, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    double seconds = MPI_Wtime() - start;
    CHECK(pages != MAP_FAILED && munmap(pages, gib << 30) == 0, "cannot map %zu GiB", gib);
    return seconds;
}

/* The last rank spends about 13 s in one system call, during which the others connect and send to it. */
static void one_rank_populates(void) {
    static char message[60000];
    int slow = size - 1;
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
    size_t gib = rank == slow ? 13 * 4 / populate_seconds(4) + 1 : 0;
    MPI_Barrier(WORLD);
    if (rank == slow) {
        populate_seconds(gib < 1000 ? gib : 1000);
        for (int other = 0; other < slow; other++)
            MPI_Recv(message, sizeof message, MPI_BYTE, other, 0, WORLD, MPI_STATUS_IGNORE);
    } else {
        sleep(1);
        MPI_Send(message, sizeof message, MPI_BYTE, slow, 0, WORLD);
    }
    MPI_Barrier(WORLD);
}

/* The link between the first node and the last, of two ranks, breaks within `argument` seconds. */
static void a_link_breaks_before_a_shrink(void) {
    int flag = 1, members;
    MPI_Comm same, rest;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    sleep(argument);
    CHECK(MPIX_Comm_agree(WORLD, &flag) == MPI_SUCCESS, "the agreement missed somebody");
    CHECK(MPIX_Comm_shrink(WORLD, &same) == MPI_SUCCESS, "could not shrink");
    MPI_Comm_size(same, &members);
    CHECK(members == size, "%d are left", members);
    if (rank >= size - 2)
        return;
    CHECK(MPIX_Comm_shrink(same, &rest) == MPI_SUCCESS, "could not shrink without those that finalize");
    CHECK(MPI_Allreduce(&flag, &members, 1, MPI_INT, MPI_SUM, rest) == MPI_SUCCESS, "the rest cannot add");
    CHECK(members == size - 2, "%d go on", members);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(one_rank_computes), CASE(one_rank_misses_the_deadline),
                          CASE(a_link_breaks_before_late_ranks), CASE(one_rank_populates),
                          CASE(a_link_breaks_before_a_shrink), CASE(a_node_is_cut_off_before_late_ranks)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
