/* One call of a collective on fresh data, and its comparison with the serial reference. */
#ifndef TRIAL_H
#define TRIAL_H

#include "check.h"

typedef enum { BARRIER, BCAST, REDUCE, ALLREDUCE, ALLGATHER, ALLTOALL, COLLECTIVES } Collective;

typedef struct {
    Collective collective;
    MPI_Comm comm;
    size_t bytes; /* of one rank's block; reductions round it up to whole doubles */
    int root;
    bool in_place, nonblocking;
    uint64_t seed; /* the same on all ranks, and new for each call */

    int rank, size;
    char *input, *output;
    size_t input_bytes, output_bytes;
    MPI_Request request;
} Trial;

#define CHECK_TRIAL(t, condition, at)                                                 \
    CHECK(condition, "%s%s of %zu bytes%s, root %d, on rank %d of %d, at %zu",        \
          (t)->nonblocking ? "nonblocking " : "", NAMES[(t)->collective], (t)->bytes, \
          (t)->in_place ? " in place" : "", (t)->root, (t)->rank, (t)->size, (size_t)(at))

static const char *const NAMES[] = {"barrier", "bcast", "reduce", "allreduce", "allgather", "alltoall"};

/* Summands repeat with a prime period, scaled each time by another power of two. That is exact, so one
 * period of reference sums checks a buffer of any length. */
enum { PERIOD = 509 };

static double summand(const Trial *t, int from, size_t i) {
    return awkward_double(mix3(t->seed, from, i % PERIOD));
}

static double scale(size_t i) {
    return (double)(UINT64_C(1) << i / PERIOD % 61);
}

static double reference_sum(const Trial *t, int low, int high, size_t i) {
    if (high - low == 1)
        return summand(t, low, i);
    int middle = low + left_ranks(high - low);
    return reference_sum(t, low, middle, i) + reference_sum(t, middle, high, i);
}

static bool reduces(const Trial *t) {
    return t->collective == REDUCE || t->collective == ALLREDUCE;
}

static uint64_t block_seed(const Trial *t, int from, int to) {
    return mix3(t->seed, from, t->collective == ALLTOALL ? to : 0);
}

static void write_contribution(const Trial *t, char *into) {
    if (reduces(t))
        for (size_t i = 0; i < t->bytes / sizeof(double); i++)
            ((double *)into)[i] = summand(t, t->rank, i) * scale(i);
    else
        for (int to = 0; to < (t->collective == ALLTOALL ? t->size : 1); to++)
            fill(into + to * t->bytes, t->bytes, block_seed(t, t->rank, to));
}

static void prepare(Trial *t) {
    MPI_Comm_rank(t->comm, &t->rank);
    MPI_Comm_size(t->comm, &t->size);
    if (reduces(t))
        t->bytes = (t->bytes + sizeof(double) - 1) / sizeof(double) * sizeof(double);
    if (t->collective == BCAST || t->collective == REDUCE)
        t->in_place = t->rank == t->root && (t->in_place || t->collective == BCAST);
    t->input_bytes = t->collective == ALLTOALL ? t->bytes * t->size : t->bytes;
    t->output_bytes = t->collective == ALLGATHER ? t->bytes * t->size : t->input_bytes;
    t->input = guarded(t->input_bytes);
    t->output = guarded(t->output_bytes);
    t->request = MPI_REQUEST_NULL;
    write_contribution(t, t->input);
    if (t->in_place)
        memcpy(t->output + (t->collective == ALLGATHER ? t->rank * t->bytes : 0), t->input, t->input_bytes);
}

#define EITHER(blocking, immediate, ...) \
    (t->nonblocking ? immediate(__VA_ARGS__, &t->request) : blocking(__VA_ARGS__))

static int call(Trial *t) {
    const void *in = t->in_place ? MPI_IN_PLACE : t->input;
    void *out = t->output;
    int bytes = (int)t->bytes, doubles = bytes / (int)sizeof(double);
    switch (t->collective) {
    case BCAST:
        return EITHER(MPI_Bcast, MPI_Ibcast, out, bytes, MPI_BYTE, t->root, t->comm);
    case REDUCE:
        return EITHER(MPI_Reduce, MPI_Ireduce, in, out, doubles, MPI_DOUBLE, MPI_SUM, t->root, t->comm);
    case ALLREDUCE:
        return EITHER(MPI_Allreduce, MPI_Iallreduce, in, out, doubles, MPI_DOUBLE, MPI_SUM, t->comm);
    case ALLGATHER:
        return EITHER(MPI_Allgather, MPI_Iallgather, in, bytes, MPI_BYTE, out, bytes, MPI_BYTE, t->comm);
    case ALLTOALL:
        return EITHER(MPI_Alltoall, MPI_Ialltoall, in, bytes, MPI_BYTE, out, bytes, MPI_BYTE, t->comm);
    default:
        return EITHER(MPI_Barrier, MPI_Ibarrier, t->comm);
    }
}

static void begin(Trial *t) {
    prepare(t);
    CHECK_TRIAL(t, call(t) == MPI_SUCCESS, 0);
}

static void check_sums(const Trial *t) {
    double sums[PERIOD];
    for (size_t i = 0; i < t->bytes / sizeof(double); i++) {
        if (i < PERIOD)
            sums[i] = reference_sum(t, 0, t->size, i);
        double expected = sums[i % PERIOD] * scale(i);
        CHECK_TRIAL(t, memcmp((double *)t->output + i, &expected, sizeof expected) == 0, i);
    }
}

static void check_output(const Trial *t) {
    if (t->collective == REDUCE && t->rank != t->root)
        CHECK_TRIAL(t, is_filled(t->output, t->bytes, UNWRITTEN), 0);
    else if (reduces(t))
        check_sums(t);
    else if (t->collective == BCAST)
        CHECK_TRIAL(t, is_filled(t->output, t->bytes, block_seed(t, t->root, 0)), 0);
    else if (t->collective != BARRIER)
        for (int from = 0; from < t->size; from++)
            CHECK_TRIAL(t, is_filled(t->output + from * t->bytes, t->bytes, block_seed(t, from, t->rank)),
                        from);
}

static void check_input_is_unchanged(const Trial *t) {
    char *original = guarded(t->input_bytes);
    write_contribution(t, original);
    CHECK_TRIAL(t, memcmp(original, t->input, t->input_bytes) == 0, 0);
    release(original, t->input_bytes);
}

static void finish(Trial *t) {
    CHECK_TRIAL(t, MPI_Wait(&t->request, MPI_STATUS_IGNORE) == MPI_SUCCESS, 0);
    check_output(t);
    check_input_is_unchanged(t);
    release(t->input, t->input_bytes);
    release(t->output, t->output_bytes);
}

/* A trial whose every choice follows from its seed. Small blocks are as likely as large ones. */
static inline Trial random_trial(MPI_Comm comm, uint64_t seed, int most_bits) {
    int ranks;
    MPI_Comm_size(comm, &ranks);
    return (Trial){
        .collective = mix(seed, 1) % COLLECTIVES,
        .comm = comm,
        .bytes = mix(seed, 2) % (UINT64_C(2) << mix(seed, 3) % most_bits),
        .root = mix(seed, 4) % ranks,
        .in_place = mix(seed, 5) % 2,
        .nonblocking = mix(seed, 6) % 2,
        .seed = seed,
    };
}

static void attempt(Trial trial) {
    begin(&trial);
    finish(&trial);
}

#endif
