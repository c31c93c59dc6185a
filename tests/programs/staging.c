/* The node's staging memory, which its communicators take in turn. */
#include "node_memory.h"

#include <signal.h>

enum { MOST_RANKS = 64, COMMS = 24, RANK_BYTES = 6 << 20, STAGING_KIB = 128 << 10, OTHER_KIB = 16 << 10 };

typedef struct {
    MPI_Comm comm;
    MPI_Request request;
    int rank, size, block_bytes, seed, counts[MOST_RANKS], places[MOST_RANKS];
    char *out, *in;
} Transpose;

/* Odd seeds make an alltoallv. */
static void start(Transpose *t, MPI_Comm comm, int seed) {
    *t = (Transpose){.comm = comm, .seed = seed, .out = guarded(RANK_BYTES), .in = guarded(RANK_BYTES)};
    MPI_Comm_rank(comm, &t->rank);
    MPI_Comm_size(comm, &t->size);
    t->block_bytes = RANK_BYTES / t->size;
    for (int to = 0; to < t->size; to++) {
        t->counts[to] = t->block_bytes, t->places[to] = to * t->block_bytes;
        fill(t->out + t->places[to], t->block_bytes, mix3(seed, t->rank, to));
    }
    if (seed % 2)
        MPI_Ialltoallv(t->out, t->counts, t->places, MPI_BYTE, t->in, t->counts, t->places, MPI_BYTE, comm, &t->request);
    else
        MPI_Ialltoall(t->out, t->block_bytes, MPI_BYTE, t->in, t->block_bytes, MPI_BYTE, comm, &t->request);
}

static void finish(Transpose *t) {
    MPI_Wait(&t->request, MPI_STATUS_IGNORE);
    for (int from = 0; from < t->size; from++)
        CHECK(is_filled(t->in + t->places[from], t->block_bytes, mix3(t->seed, from, t->rank)), "call %d", t->seed);
    release(t->out, RANK_BYTES);
    release(t->in, RANK_BYTES);
}

/* The argument says how many transposes are in flight at once. */
static void duplicates(void) {
    static Transpose transposes[COMMS];
    MPI_Comm comms[COMMS];
    for (int i = 0; i < COMMS; i++)
        MPI_Comm_dup(WORLD, &comms[i]);
    for (int first = 0; first < COMMS; first += argument) {
        for (int i = 0; i < argument; i++)
            start(&transposes[i], comms[first + i], first + i);
        for (int i = 0; i < argument; i++)
            finish(&transposes[i]);
    }
    MPI_Barrier(WORLD);
    CHECK(shared_kib() <= STAGING_KIB + OTHER_KIB, "the node holds %ld KiB", shared_kib());
}

/* Columns with two ranks on each node of 16. Together they may take what one call of the whole node would. */
static void columns(void) {
    Transpose transpose;
    MPI_Comm column;
    MPI_Comm_split(WORLD, rank % 8, rank, &column);
    for (int seed = 0; seed < 4; seed++) {
        start(&transpose, column, seed);
        finish(&transpose);
        MPI_Barrier(WORLD);
    }
    CHECK(shared_kib() <= STAGING_KIB / 2, "the node holds %ld KiB", shared_kib());
}

/* Three times, the last rank is killed while the others are in a transpose, and they shrink. */
static void crashes(void) {
    MPI_Comm comm, rest;
    Transpose transpose;
    long first_kib = 0;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_dup(WORLD, &comm);
    for (int round = 0;; round++, comm = rest) {
        start(&transpose, comm, 0);
        finish(&transpose);
        int victim = getpid();
        MPI_Bcast(&victim, 1, MPI_INT, size - 1, comm);
        first_kib = round ? first_kib : shared_kib();
        if (round == 3)
            break;
        MPIX_Comm_agree(comm, &(int){1});
        if (rank == --size)
            usleep(200000), raise(SIGKILL);
        start(&transpose, comm, 0);
        CHECK(MPI_Wait(&transpose.request, MPI_STATUS_IGNORE) && !MPIX_Comm_shrink(comm, &rest), "round %d", round);
        MPI_Comm_free(&comm);
        while (!kill(victim, 0))
            usleep(1000);
        MPI_Barrier(rest);
    }
    CHECK(shared_kib() < 2 * first_kib, "the node holds %ld KiB, and held %ld", shared_kib(), first_kib);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(duplicates), CASE(columns), CASE(crashes)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
