/* Alltoallv with even, skewed, sparse and tiny blocks, and gatherv and scatterv. Arguments name the cases to run. */
#include "bench.h"

#include <string.h>

typedef enum { ALLTOALLV, GATHERV, SCATTERV } Kind;

typedef struct {
    const char *name;
    Kind kind;
    int (*words)(int from, int to, int round);
    int calls;
} Case;

/* What a rank sends on average in the large cases. */
enum { RANK_WORDS = 1 << 17 };

static int heavy_ranks(void) { return (size + 9) / 10; }

/* A tenth of the ranks hold nine tenths of the data. They are the first, or every tenth. */
static int share(int is_heavy) {
    return is_heavy ? RANK_WORDS * 0.9 / heavy_ranks() : RANK_WORDS * 0.1 / (size - heavy_ranks());
}

#define WORDS(name, expression)                    \
    static int name(int from, int to, int round) { \
        (void)from, (void)to, (void)round;         \
        return expression;                         \
    }

WORDS(even, RANK_WORDS / size)
WORDS(large, 12 * RANK_WORDS / size + 100 * ((from + to) % 3))
WORDS(senders, share(from % 10 == 0))
WORDS(receivers, share(to % 10 == 0))
WORDS(huddled, share(from < heavy_ranks()))
WORDS(both, (share(from % 10 == 0) + share(to % 10 == 0)) / 2)
WORDS(sparse, (to - from + size) % size == 1 || (from - to + size) % size == 5 ? RANK_WORDS / 16 : 0)
WORDS(tiny, 1 + (from + to) % 4)
WORDS(changing, (seed(from, round, to) >> 40) % 8)
WORDS(field, RANK_WORDS / 8 + 100 * (from + to))

static const Case CASES[] = {
    {"even", ALLTOALLV, even, 10},           {"heavy_senders", ALLTOALLV, senders, 8},
    {"heavy_receivers", ALLTOALLV, receivers, 8}, {"heavy_node", ALLTOALLV, huddled, 5},
    {"heavy_both", ALLTOALLV, both, 8},      {"sparse", ALLTOALLV, sparse, 50},
    {"tiny", ALLTOALLV, tiny, 300},          {"tiny_changing", ALLTOALLV, changing, 300},
    {"gatherv", GATHERV, field, 10},         {"scatterv", SCATTERV, field, 10},
    {"tiny_gatherv", GATHERV, tiny, 300},    {"tiny_scatterv", SCATTERV, tiny, 300},
    {"large", ALLTOALLV, large, 4},
};

typedef struct {
    int *counts, *starts;
    uint64_t *data;
} Side;

static Side allocate_side(void) {
    size_t words = 16 * RANK_WORDS + (size_t)size * field(size, size, 0);
    return (Side){(int *)allocate(size), (int *)allocate(size), allocate(words)};
}

static void count(const Case *c, int round, Side *side, int sends) {
    for (int peer = 0, start = 0; peer < size; start += side->counts[peer++]) {
        int from = sends ? rank : peer, to = sends ? peer : rank;
        int flows = c->kind == ALLTOALLV || (c->kind == GATHERV ? to : from) == 0;
        side->counts[peer] = flows ? c->words(from, to, round) : 0;
        side->starts[peer] = start;
    }
}

static void call(Kind kind, const Side *s, const Side *r) {
    MPI_Datatype word = MPI_UINT64_T;
    if (kind == GATHERV)
        MPI_Gatherv(s->data, s->counts[0], word, r->data, r->counts, r->starts, word, 0, MPI_COMM_WORLD);
    else if (kind == SCATTERV)
        MPI_Scatterv(s->data, s->counts, s->starts, word, r->data, r->counts[0], word, 0, MPI_COMM_WORLD);
    else
        MPI_Alltoallv(s->data, s->counts, s->starts, word, r->data, r->counts, r->starts, word, MPI_COMM_WORLD);
}

/* Calls in a row, and then one whose data is checked. Returns the seconds for each. */
static double measure(const Case *c, int calls, Side *sent, Side *received) {
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    for (int round = 0; round < calls; round++) {
        count(c, round, sent, 1);
        count(c, round, received, 0);
        call(c->kind, sent, received);
    }
    double seconds = slowest(MPI_Wtime() - began) / calls;
    for (int to = 0; to < size; to++)
        fill(sent->data + sent->starts[to], sent->counts[to], seed(rank, calls, to));
    call(c->kind, sent, received);
    for (int from = 0; from < size; from++)
        check(received->data + received->starts[from], received->counts[from], seed(from, calls, rank));
    return seconds;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    require(size > 1, "it takes two ranks");
    Side sent = allocate_side(), received = allocate_side();
    for (const Case *c = CASES; c < CASES + sizeof CASES / sizeof *CASES; c++) {
        int wanted = argc == 1;
        for (int i = 1; i < argc; i++)
            wanted |= strcmp(argv[i], c->name) == 0;
        if (!wanted)
            continue;
        measure(c, 1, &sent, &received);
        double seconds = measure(c, c->calls, &sent, &received);
        if (rank == 0)
            printf("%s us=%.1f\n", c->name, seconds * 1e6);
    }
    MPI_Finalize();
}
