/* Alltoallv, alltoallw, gatherv and scatterv, with blocks in any order and gaps between them. */
#include "check.h"

typedef enum { ALLTOALLV, ALLTOALLW, GATHERV, SCATTERV, KINDS } Kind;
typedef enum { EVEN, RAGGED, SPARSE, HEAVY_SENDERS, HEAVY_RECEIVERS, EMPTY, PATTERNS } Pattern;

enum { MOST_RANKS = 128, GAP_INTS = 3 };

/* One rank's buffer of ints. Unless it is dense, its blocks lie in descending order of rank, with gaps. */
typedef struct {
    int *data;
    size_t ints;
    int counts[MOST_RANKS], displacements[MOST_RANKS];
    MPI_Count large_counts[MOST_RANKS];
    MPI_Aint large_displacements[MOST_RANKS];
    MPI_Datatype types[MOST_RANKS];
} Side;

typedef struct {
    Kind kind;
    Pattern pattern;
    int ints, root;
    bool in_place, nonblocking, large, dense;
    uint64_t shape, seed; /* of the counts, and of the data */
    Side sent, received;
    MPI_Request request;
} Exchange;

static int ints_between(const Exchange *e, int from, int to) {
    if ((e->kind == GATHERV && to != e->root) || (e->kind == SCATTERV && from != e->root))
        return 0;
    if (e->in_place && e->kind <= ALLTOALLW && from > to)
        return ints_between(e, to, from);
    uint64_t hash = mix3(e->shape, from, to);
    int ragged = hash % (2 * e->ints + 1);
    switch (e->pattern) {
    case EVEN:
        return e->ints;
    case RAGGED:
        return ragged;
    case SPARSE:
        return mix(hash, 1) % size < 2 ? ragged : 0;
    case HEAVY_SENDERS:
        return from == e->root ? 4 * ragged : ragged / 16;
    case HEAVY_RECEIVERS:
        return to == e->root ? 4 * ragged : ragged / 16;
    default:
        return 0;
    }
}

/* In an alltoallw, displacements are in bytes, and the two ends of a block may name different types. */
static void lay_out(const Exchange *e, Side *side, bool sends) {
    side->ints = 0;
    for (int i = 0; i < size; i++) {
        int peer = e->dense ? i : size - 1 - i;
        int ints = sends ? ints_between(e, rank, peer) : ints_between(e, peer, rank);
        bool pairs = e->kind == ALLTOALLW && ints % 2 == 0 && (peer + sends) % 2;
        side->types[peer] = pairs ? MPI_2INT : MPI_INT;
        side->large_counts[peer] = side->counts[peer] = pairs ? ints / 2 : ints;
        side->large_displacements[peer] = side->displacements[peer] =
            side->ints * (e->kind == ALLTOALLW ? sizeof(int) : 1);
        side->ints += ints + (e->dense ? 0 : GAP_INTS);
    }
    side->data = (int *)guarded(side->ints * sizeof(int));
    memset(side->data, 0, side->ints * sizeof(int));
}

static int *block(const Exchange *e, const Side *side, int peer) {
    return side->data + side->displacements[peer] / (e->kind == ALLTOALLW ? sizeof(int) : 1);
}

#define COUNTS(side) (side)->counts, (side)->displacements
#define LARGE_COUNTS(side) (side)->large_counts, (side)->large_displacements
#define ANY_FORM(Name, name, ARGUMENTS)                                                   \
    (e->large ? (e->nonblocking ? MPI_I##name##_c(ARGUMENTS(LARGE_COUNTS), WORLD, &e->request) \
                                : MPI_##Name##_c(ARGUMENTS(LARGE_COUNTS), WORLD))         \
              : (e->nonblocking ? MPI_I##name(ARGUMENTS(COUNTS), WORLD, &e->request)      \
                                : MPI_##Name(ARGUMENTS(COUNTS), WORLD)))

#define OF_ALLTOALLV(lists) input, lists(s), MPI_INT, r->data, lists(r), MPI_INT
#define OF_ALLTOALLW(lists) input, lists(s), s->types, r->data, lists(r), r->types
#define OF_GATHERV(lists) own, s->counts[root], MPI_INT, r->data, lists(r), MPI_INT, root
#define OF_SCATTERV(lists) s->data, lists(s), MPI_INT, own, r->counts[root], MPI_INT, root
#define OF_GATHERV_LEAF(lists) own, s->counts[root], MPI_INT, NULL, NULL, NULL, MPI_DATATYPE_NULL, root
#define OF_SCATTERV_LEAF(lists) NULL, NULL, NULL, MPI_DATATYPE_NULL, own, r->counts[root], MPI_INT, root

static int call(Exchange *e) {
    Side *s = &e->sent, *r = &e->received;
    int root = e->root;
    void *input = e->in_place ? MPI_IN_PLACE : s->data;
    void *own = e->in_place && rank == root ? MPI_IN_PLACE : block(e, e->kind == GATHERV ? s : r, root);
    switch (e->kind) {
    case ALLTOALLV:
        return ANY_FORM(Alltoallv, alltoallv, OF_ALLTOALLV);
    case ALLTOALLW:
        return ANY_FORM(Alltoallw, alltoallw, OF_ALLTOALLW);
    case GATHERV:
        return rank == root ? ANY_FORM(Gatherv, gatherv, OF_GATHERV) : ANY_FORM(Gatherv, gatherv, OF_GATHERV_LEAF);
    default:
        return rank == root ? ANY_FORM(Scatterv, scatterv, OF_SCATTERV)
                            : ANY_FORM(Scatterv, scatterv, OF_SCATTERV_LEAF);
    }
}

static void prepare(Exchange *e) {
    CHECK(size <= MOST_RANKS, "too many ranks");
    lay_out(e, &e->sent, true);
    lay_out(e, &e->received, false);
    for (int to = 0; to < size; to++) {
        size_t bytes = ints_between(e, rank, to) * sizeof(int);
        fill(block(e, &e->sent, to), bytes, mix3(e->seed, rank, to));
        if (e->in_place && (e->kind <= ALLTOALLW || to == rank))
            fill(block(e, &e->received, to), bytes, mix3(e->seed, rank, to));
    }
    e->request = MPI_REQUEST_NULL;
}

static void check_side(const Exchange *e, const Side *side, bool sends) {
    for (int peer = 0; peer < size; peer++) {
        int from = sends ? rank : peer, to = sends ? peer : rank, ints = ints_between(e, from, to);
        const int *data = block(e, side, peer);
        CHECK(is_filled(data, ints * sizeof(int), mix3(e->seed, from, to)),
              "kind %d, pattern %d, %d ints from %d to %d", e->kind, e->pattern, ints, from, to);
        for (int i = 0; i < GAP_INTS && !e->dense; i++)
            CHECK(data[ints + i] == 0, "written after the block from %d to %d", from, to);
    }
    release(side->data, side->ints * sizeof(int));
}

static void finish(Exchange *e) {
    MPI_Wait(&e->request, MPI_STATUS_IGNORE);
    check_side(e, &e->sent, true);
    check_side(e, &e->received, false);
}

static Exchange random_exchange(uint64_t shape, uint64_t seed, int most_bits) {
    return (Exchange){
        .kind = mix(shape, 1) % KINDS,
        .pattern = mix(shape, 2) % PATTERNS,
        .ints = 1 << mix(shape, 3) % most_bits,
        .root = mix(shape, 4) % size,
        .in_place = mix(shape, 5) % 3 == 0,
        .nonblocking = mix(seed, 6) % 2,
        .large = mix(seed, 7) % 2,
        .dense = mix(seed, 8) % 2,
        .shape = shape,
        .seed = seed,
    };
}

/* Counts recur, and there are more kinds of them than kept plans. */
static void random_calls(void) {
    enum { BATCHES = 80, OUTSTANDING = 3, SHAPES = 100 };
    static Exchange batch[OUTSTANDING];
    for (uint64_t seed = 0; seed < BATCHES * OUTSTANDING;) {
        for (int i = 0; i < OUTSTANDING; i++, seed++) {
            batch[i] = random_exchange(mix(seed, 0) % SHAPES, seed, argument);
            prepare(&batch[i]);
            call(&batch[i]);
        }
        for (int i = OUTSTANDING - 1; i >= 0; i--)
            finish(&batch[i]);
    }
}

static void long_runs(void) {
    for (Kind kind = 0; kind < KINDS; kind++)
        for (Pattern pattern = RAGGED; pattern <= HEAVY_RECEIVERS; pattern++) {
            Exchange e = {.kind = kind, .pattern = pattern, .ints = 3000000 / size, .root = size / 2};
            e.dense = argument, e.seed = mix(kind, pattern);
            prepare(&e);
            call(&e);
            finish(&e);
        }
}

/* The last rank expects an int more of one rank and an int less of the next. */
static void swapped_counts(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    Exchange e = {.kind = argument, .pattern = EVEN, .ints = 10, .root = size - 1};
    prepare(&e);
    if (rank == size - 1)
        e.received.counts[0]++, e.received.counts[1]--;
    int error = call(&e);
    CHECK(rank != size - 1 || error != MPI_SUCCESS, "wrong counts passed");
    CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS, "the group is still open");
}

/* Rank 0 calls alltoallw and rank 1 alltoallv, within one group and between two. */
static void alltoallv_beside_alltoallw(void) {
    int sent[2] = {0}, got[2], ones[] = {1, 1}, indices[] = {0, 1}, offsets[] = {0, sizeof(int)};
    MPI_Datatype types[] = {MPI_INT, MPI_INT};
    MPI_Comm comms[2];
    MPI_Comm_dup(WORLD, &comms[0]);
    MPI_Intercomm_create(MPI_COMM_SELF, 0, WORLD, 1 - rank, 0, &comms[1]);
    for (int i = 0; i < 2; i++) {
        MPI_Comm_set_errhandler(comms[i], MPI_ERRORS_RETURN);
        int error = rank ? MPI_Alltoallv(sent, ones, indices, MPI_INT, got, ones, indices, MPI_INT, comms[i])
                         : MPI_Alltoallw(sent, ones, offsets, types, got, ones, offsets, types, comms[i]);
        CHECK(error != MPI_SUCCESS, "they matched on communicator %d", i);
    }
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(random_calls), CASE(long_runs), CASE(swapped_counts), CASE(alltoallv_beside_alltoallw)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
