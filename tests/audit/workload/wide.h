/* The wide repertoire's collectives: every kind, blocking, nonblocking or persistent, on scattered data. */
#pragma once

#include <stdatomic.h>

#include "layout.h"

/* Those before NEIGHBOR_ALLGATHER work on an intracommunicator, and those before SCAN on an intercommunicator too. */
typedef enum {
    W_BROADCAST, W_GATHER, W_GATHERV, W_SCATTER, W_SCATTERV, W_ALLGATHER, W_ALLGATHERV, W_ALLTOALL, W_ALLTOALLV,
    W_ALLTOALLW, W_REDUCE, W_ALLREDUCE, W_SCAN, W_EXSCAN, W_REDUCE_SCATTER_BLOCK, W_REDUCE_SCATTER,
    W_NEIGHBOR_ALLGATHER, W_NEIGHBOR_ALLGATHERV, W_NEIGHBOR_ALLTOALL, W_NEIGHBOR_ALLTOALLV, W_NEIGHBOR_ALLTOALLW, W_KINDS
} WideKind;

static const char *const WIDE_NAMES[] = {
    "broadcast", "gather", "gatherv", "scatter", "scatterv", "allgather", "allgatherv", "alltoall", "alltoallv",
    "alltoallw", "reduce", "allreduce", "scan", "exscan", "reduce_scatter_block", "reduce_scatter",
    "neighbor_allgather", "neighbor_allgatherv", "neighbor_alltoall", "neighbor_alltoallv", "neighbor_alltoallw",
};

typedef enum { BLOCKING, NONBLOCKING, PERSISTENT } Mode;
/* The user's operations. Neither is associative, so each shows the whole tree, and only BLEND commutes. */
enum { CHAIN = MAX + 1, BLEND, OPS };

/* One side of a call, as MPI wants it told. */
typedef struct {
    Layout layout;
    void *address;
    int count, counts[MAX_RANKS], displacements[MAX_RANKS];
    MPI_Aint displacements_bytes[MAX_RANKS];
    MPI_Datatype type, types[MAX_RANKS];
} Side;

typedef struct {
    WideKind kind;
    Mode mode;
    int count, root, op;
    bool in_place;
    uint64_t pattern; /* Fixes uneven counts, and each rank's shapes. */
    int skew;         /* A misdeed: this is added to one count of the receiving side. */
    bool uncommitted; /* Another. */
    /* Set by `wide_start`. */
    int id, code, shares[MAX_RANKS];
    Side in, out;
    MPI_Request request;
} Wide;

static MPI_Op user_ops[2];
static _Thread_local bool is_own_thread;
static _Atomic int slow_operation_s; /* How long the next use of a user's operation takes. */

static void apply(const uint64_t *left, uint64_t *right, int count, MPI_Datatype type, bool commutes) {
    MPI_Aint lower, bytes;
    MPI_Type_get_extent(type, &lower, &bytes);
    if (!is_own_thread) record("stray", "'count':%d", count);
    if (slow_operation_s) sleep(atomic_exchange(&slow_operation_s, 0));
    for (long i = 0; i < count * bytes / 8; i += bytes / 8)
        right[i] = commutes ? mix(left[i] + right[i]) : mix(left[i]) + right[i];
}

static void chain(void *left, void *right, int *count, MPI_Datatype *type) { apply(left, right, *count, *type, false); }
static void blend(void *left, void *right, int *count, MPI_Datatype *type) { apply(left, right, *count, *type, true); }

static bool reduces(const Wide *c) { return c->kind >= W_REDUCE && c->kind <= W_REDUCE_SCATTER; }
static bool is_neighborly(const Wide *c) { return c->kind >= W_NEIGHBOR_ALLGATHER; }
static bool has_form(const Wide *c, char form) { return strchr(WIDE_NAMES[c->kind], 0)[-1] == form; }
static bool is_uneven(const Wide *c) { return has_form(c, 'v') || has_form(c, 'w') || c->kind == W_REDUCE_SCATTER; }

/* A quarter of uneven blocks are empty. */
static int block_words(const Wide *c, int sender, int key) {
    uint64_t random = mix(c->pattern + ((uint64_t)sender << 16) + key);
    return !is_uneven(c) ? c->count : random % 4 ? (int)((random >> 8) % (2 * c->count + 1)) : 0;
}

static void add(const Wide *c, Side *side, int sender, int key) {
    layout_add(&side->layout, sender, key, block_words(c, sender, key));
}

static void list_neighbors_blocks(const Group *group, Wide *c) {
    bool is_alltoall = c->kind >= W_NEIGHBOR_ALLTOALL;
    for (int i = 0; i < group->degree; i++) {
        if (is_alltoall || !i) add(c, &c->in, group->rank, i);
        add(c, &c->out, group->sources[i], is_alltoall ? group->source_slots[i] : 0);
    }
}

static void list_operands(const Group *group, Wide *c) {
    int me = group->rank, words = c->count;
    bool gets = c->kind == W_REDUCE ? me == c->root : c->kind != W_EXSCAN || me;
    if (c->kind >= W_REDUCE_SCATTER_BLOCK) {
        words = 0;
        for (int rank = 0; rank < group->size; rank++)
            words += c->shares[rank] = block_words(c, 0, rank) + (rank == (me + 1) % group->size) * c->skew;
    }
    layout_add(&c->in.layout, me, 0, words);
    if (gets) add(c, &c->out, 0, me);
}

static void list_blocks(const Group *group, Wide *c) {
    int me = group->rank, first = group->first_peer, end = first + group->peers, kind = c->kind;
    bool is_root = me == c->root, faces_root = first <= c->root && c->root < end;
    bool gathers = kind == W_GATHER || kind == W_GATHERV, scatters = kind == W_SCATTER || kind == W_SCATTERV;
    bool to_all = kind == W_ALLGATHER || kind == W_ALLGATHERV, transposes = kind >= W_ALLTOALL;
    if (kind == W_BROADCAST && (is_root || faces_root)) add(c, &c->out, c->root, 0);
    if (to_all || (gathers && faces_root)) add(c, &c->in, me, 0);
    if (scatters && faces_root) add(c, &c->out, c->root, me);
    for (int peer = first; peer < end; peer++) {
        if (transposes || (scatters && is_root)) add(c, &c->in, me, peer);
        if (transposes || to_all || (gathers && is_root)) add(c, &c->out, peer, transposes ? me : 0);
    }
}

/* Describes a side by counts of single words, or where the call allows it by a type for each whole block. */
static void describe(const Wide *c, Side *side, Shape shape) {
    Layout *layout = &side->layout;
    bool by_words = reduces(c) || has_form(c, 'v');
    if (by_words) shape.run = 1;
    if (reduces(c) && c->op < CHAIN) shape.gap = 0;
    layout->shape = shape;
    layout_allocate(layout, c->id, is_uneven(c) && !reduces(c) && layout->blocks > 1);
    side->address = layout->buffer.words;
    side->type = shape.gap ? block_type(shape, by_words ? 1 : c->count) : MPI_DOUBLE;
    side->count = shape.gap && !by_words ? 1 : layout->blocks ? layout->words[0] : c->count;
    for (int i = 0; i < layout->blocks; i++) {
        bool is_typed = has_form(c, 'w') && shape.gap;
        side->types[i] = is_typed ? block_type(shape, layout->words[i]) : MPI_DOUBLE;
        side->counts[i] = is_typed ? 1 : layout->words[i];
        side->displacements_bytes[i] = 8L * layout->offsets[i];
        side->displacements[i] = has_form(c, 'w') ? 8 * layout->offsets[i] : layout->offsets[i] / (1 + shape.gap);
    }
}

static void free_types(Side *side) {
    if (side->type != MPI_DOUBLE) MPI_Type_free(&side->type);
    for (int i = 0; i < side->layout.blocks; i++)
        if (side->types[i] != MPI_DOUBLE) MPI_Type_free(&side->types[i]);
}

static void lay_out(const Group *group, Wide *c) {
    Layout *out = &c->out.layout;
    uint64_t random = mix(c->pattern - group->rank - 1);
    (is_neighborly(c) ? list_neighbors_blocks : reduces(c) ? list_operands : list_blocks)(group, c);
    if (c->skew && !reduces(c)) out->words[is_neighborly(c) ? 0 : (group->rank + 1) % out->blocks] += c->skew;
    describe(c, &c->in, shape_draw(random));
    describe(c, &c->out, shape_draw(reduces(c) ? random : random >> 8));
    if (c->in_place) c->in.address = MPI_IN_PLACE;
    if (c->uncommitted) MPI_Type_contiguous(1, MPI_DOUBLE, &c->in.type);
}

static void fill(const Group *group, Wide *c, uint64_t seed) {
    Layout *in = &c->in.layout, *out = &c->out.layout;
    int me = group->rank;
    for (int i = 0; i < in->blocks; i++) layout_fill(in, i, in->keys[i], seed, reduces(c));
    if (c->kind == W_BROADCAST && me == c->root) layout_fill(out, 0, 0, seed, false);
    for (int i = 0; c->in_place && i < in->blocks; i++) {
        int block = c->kind == W_ALLGATHER || c->kind == W_ALLGATHERV ? me : i;
        out->senders[block] = me;
        layout_fill(out, block, in->keys[i], seed, reduces(c));
    }
}

static int root_argument(const Group *group, int root) {
    if (group->peers == group->size) return root;
    bool is_remote = root >= group->first_peer && root < group->first_peer + group->peers;
    return is_remote ? root - group->first_peer : root == group->rank ? MPI_ROOT : MPI_PROC_NULL;
}

static int wide_issue(const Group *group, Wide *c) {
    MPI_Op op = c->op >= CHAIN ? user_ops[c->op - CHAIN] : c->op == SUM ? MPI_SUM : c->op == MIN ? MPI_MIN : MPI_MAX;
    int root = root_argument(group, c->root);
    Side *in = &c->in, *out = &c->out;
#define PLAIN(side) side->address, side->count, side->type
#define V(side) side->address, side->counts, side->displacements, side->type
#define W(side, displacements) side->address, side->counts, side->displacements, side->types
#define FOLD(count) in->address, out->address, count, in->type, op
#define CALL(name, starts, ...)                                                              \
    (c->mode == BLOCKING      ? MPI_##name(__VA_ARGS__, group->comm)                         \
     : c->mode == NONBLOCKING ? MPI_##starts(__VA_ARGS__, group->comm, &c->request)          \
                              : MPI_##name##_init(__VA_ARGS__, group->comm, MPI_INFO_NULL, &c->request))
    switch (c->kind) {
    case W_BROADCAST: return CALL(Bcast, Ibcast, PLAIN(out), root);
    case W_GATHER: return CALL(Gather, Igather, PLAIN(in), PLAIN(out), root);
    case W_GATHERV: return CALL(Gatherv, Igatherv, PLAIN(in), V(out), root);
    case W_SCATTER: return CALL(Scatter, Iscatter, PLAIN(in), PLAIN(out), root);
    case W_SCATTERV: return CALL(Scatterv, Iscatterv, V(in), PLAIN(out), root);
    case W_ALLGATHER: return CALL(Allgather, Iallgather, PLAIN(in), PLAIN(out));
    case W_ALLGATHERV: return CALL(Allgatherv, Iallgatherv, PLAIN(in), V(out));
    case W_ALLTOALL: return CALL(Alltoall, Ialltoall, PLAIN(in), PLAIN(out));
    case W_ALLTOALLV: return CALL(Alltoallv, Ialltoallv, V(in), V(out));
    case W_ALLTOALLW: return CALL(Alltoallw, Ialltoallw, W(in, displacements), W(out, displacements));
    case W_REDUCE: return CALL(Reduce, Ireduce, FOLD(c->count), root);
    case W_ALLREDUCE: return CALL(Allreduce, Iallreduce, FOLD(c->count));
    case W_SCAN: return CALL(Scan, Iscan, FOLD(c->count));
    case W_EXSCAN: return CALL(Exscan, Iexscan, FOLD(c->count));
    case W_REDUCE_SCATTER_BLOCK: return CALL(Reduce_scatter_block, Ireduce_scatter_block, FOLD(c->count));
    case W_REDUCE_SCATTER: return CALL(Reduce_scatter, Ireduce_scatter, FOLD(c->shares));
    case W_NEIGHBOR_ALLGATHER: return CALL(Neighbor_allgather, Ineighbor_allgather, PLAIN(in), PLAIN(out));
    case W_NEIGHBOR_ALLGATHERV: return CALL(Neighbor_allgatherv, Ineighbor_allgatherv, PLAIN(in), V(out));
    case W_NEIGHBOR_ALLTOALL: return CALL(Neighbor_alltoall, Ineighbor_alltoall, PLAIN(in), PLAIN(out));
    case W_NEIGHBOR_ALLTOALLV: return CALL(Neighbor_alltoallv, Ineighbor_alltoallv, V(in), V(out));
    default: return CALL(Neighbor_alltoallw, Ineighbor_alltoallw, W(in, displacements_bytes), W(out, displacements_bytes));
    }
}

/* Gives the call new data and a place on the record. Each start of a persistent call has its own. */
static void wide_enter(Group *group, Wide *c) {
    static const char *const OP[] = {"sum", "min", "max", "chain", "blend"};
    char sources[80] = "null";
    int sequence = group->collectives++, *from = group->sources, *slot = group->source_slots;
    uint64_t seed = mix(group->salt + sequence);
    if (is_neighborly(c))
        sprintf(sources, "[[%d,%d],[%d,%d],[%d,%d],[%d,%d]]", from[0], slot[0], from[1], slot[1], from[2], slot[2],
                from[3], slot[3]);
    c->in.layout.buffer.id = c->out.layout.buffer.id = c->id = next_id();
    fill(group, c, seed);
    record("enter",
           "'id':%d,'group':%d,'call':'%s','sequence':%d,'count':%d,'root':%d,'op':'%s','mode':%d,'in_place':%d,"
           "'gaps':[%d,%d],'peers':[%d,%d],'sources':%s,'skew':%d,'pattern':%" PRIu64 ",'seed':%" PRIu64,
           c->id, group->name, WIDE_NAMES[c->kind], sequence, c->count, c->root, OP[c->op], c->mode, c->in_place,
           c->in.layout.shape.gap, c->out.layout.shape.gap, group->first_peer, group->first_peer + group->peers, sources,
           c->skew, c->pattern, seed);
}

static int wide_exit(Wide *c) {
    if (c->mode != BLOCKING && c->code == MPI_SUCCESS) c->code = MPI_Wait(&c->request, MPI_STATUS_IGNORE);
    layout_drain(&c->in.layout);
    const char *result = layout_drain(&c->out.layout);
    return record_exit(c->id, c->code, c->code ? "null" : result);
}

/* The types are freed while the call still needs them, as MPI allows. */
static void wide_start(Group *group, Wide *c) {
    c->request = MPI_REQUEST_NULL;
    lay_out(group, c);
    wide_enter(group, c);
    c->code = wide_issue(group, c);
    free_types(&c->in);
    free_types(&c->out);
    if (c->code != MPI_SUCCESS) c->request = MPI_REQUEST_NULL;
    else if (c->mode == PERSISTENT) c->code = MPI_Start(&c->request);
}

static void wide_release(Wide *c, int error) {
    if (c->mode == PERSISTENT && c->request != MPI_REQUEST_NULL) MPI_Request_free(&c->request);
    buffer_retire(c->in.layout.buffer, error);
    buffer_retire(c->out.layout.buffer, error);
}

/* A persistent call is started once more, also after an error, when it must be refused. */
static int wide_finish(Group *group, Wide *c) {
    int error = wide_exit(c);
    if (c->mode == PERSISTENT && c->request != MPI_REQUEST_NULL) {
        wide_enter(group, c);
        c->code = MPI_Start(&c->request);
        error |= wide_exit(c);
    } else if (c->mode == PERSISTENT) {
        group->collectives++; /* It could not be made here. Others may have made it, and start it twice. */
    }
    wide_release(c, error);
    return error;
}

static int wide(Group *group, Wide c) {
    wide_start(group, &c);
    return wide_finish(group, &c);
}

static Wide wide_draw(const Group *group, uint64_t random) {
    static const int COUNTS[] = {0, 1, 13, 100, 1000, 5000, 20000, 70001};
    bool is_inter = group->peers != group->size;
    Wide c = {.kind = random % (is_inter ? W_SCAN : W_NEIGHBOR_ALLGATHER), .pattern = mix(random)};
    if (group->degree) c.kind = W_NEIGHBOR_ALLGATHER + random % (W_KINDS - W_NEIGHBOR_ALLGATHER);
    c.count = COUNTS[random >> 8 & 7];
    c.mode = (random >> 12) % 3;
    c.root = (random >> 20) % group->size;
    c.op = (random >> 32) % OPS;
    if (c.count && c.kind != W_BROADCAST && (c.kind < W_REDUCE || c.kind > W_EXSCAN))
        c.count = 1 + c.count / (group->degree ? group->degree : group->size);
    bool can_be_in_place = (c.kind >= W_ALLGATHER && c.kind <= W_ALLTOALL) || c.kind == W_ALLREDUCE || c.kind == W_SCAN;
    c.in_place = can_be_in_place && !is_inter && (random >> 48) % 3 == 0;
    return c;
}
