/* MPI calls, each with its entry and exit on the record. All return an error class. */
#pragma once

#include <stdbool.h>

#include "data.h"
#include "settings.h"

enum { MAX_RANKS = 256, BURST = 3, MESSAGE_WORDS = 40000, DEGREE = 4 };

typedef struct {
    MPI_Comm comm;
    int name; /* How many rebuilds this process had seen before it, -1 for the side group, or less if derived. */
    int rank, size, collectives;
    uint64_t salt; /* Differs between groups, so that an old group's data cannot pass for a new one's. */
    int tag;               /* Not 0 for a thread that shares its communicator, and so must keep to one tag. */
    int first_peer, peers; /* All ranks, or in an intercommunicator the remote ones. */
    /* In a topology, whose block each neighbour's place receives, and which of its blocks that is. */
    int degree, sources[DEGREE], source_slots[DEGREE];
} Group;

typedef enum { BARRIER, BROADCAST, REDUCE, ALLREDUCE, ALLGATHER, ALLTOALL, KINDS } Kind;
typedef enum { SUM, MIN, MAX } Op;

typedef struct {
    Kind kind;
    int count, root;
    Op op;
    bool nonblocking, integers;
    /* Set by `start`. */
    int id, code;
    Buffer in, out;
    MPI_Request request;
} Collective;

static Group group_new(MPI_Comm comm, int name) {
    Group group = {.comm = comm, .name = name};
    MPI_Comm_rank(comm, &group.rank);
    MPI_Comm_size(comm, &group.size);
    group.peers = group.size;
    record("group", "'group':%d,'rank':%d,'size':%d", name, group.rank, group.size);
    return group;
}

/* For collectives whose data does not come from a seed. */
static int enter_plain(Group *group, const char *call, int value) {
    int id = next_id();
    record("enter", "'id':%d,'group':%d,'call':'%s','sequence':%d,'value':%d", id, group->name, call,
           group->collectives++, value);
    return id;
}

static void make_buffers(const Group *group, Collective *c, uint64_t seed) {
    size_t count = c->kind == BARRIER ? 0 : c->count, all = count * group->size;
    bool is_root = group->rank == c->root;
    c->in = buffer_new(c->id, c->kind == ALLTOALL ? all : count);
    c->out = buffer_new(c->id, c->kind >= ALLGATHER ? all : c->kind == REDUCE && !is_root ? 0 : count);
    if (c->kind == BROADCAST && is_root) fill_block(c->out.words, count, seed, c->root, 0);
    if (c->kind == REDUCE || c->kind == ALLREDUCE) fill_operands(c->in.words, count, seed, group->rank);
    if (c->kind == ALLGATHER) fill_block(c->in.words, count, seed, group->rank, 0);
    for (int to = 0; c->kind == ALLTOALL && to < group->size; to++)
        fill_block(c->in.words + to * count, count, seed, group->rank, to);
}

static int issue(MPI_Comm comm, Collective *c) {
    MPI_Datatype type = c->integers ? MPI_INT64_T : MPI_DOUBLE;
    MPI_Op op = c->op == SUM ? MPI_SUM : c->op == MIN ? MPI_MIN : MPI_MAX;
    void *in = c->in.words, *out = c->out.words;
#define EITHER(waits, starts, ...) (c->nonblocking ? starts(__VA_ARGS__, &c->request) : waits(__VA_ARGS__))
    switch (c->kind) {
    case BROADCAST: return EITHER(MPI_Bcast, MPI_Ibcast, out, c->count, type, c->root, comm);
    case REDUCE: return EITHER(MPI_Reduce, MPI_Ireduce, in, out, c->count, type, op, c->root, comm);
    case ALLREDUCE: return EITHER(MPI_Allreduce, MPI_Iallreduce, in, out, c->count, type, op, comm);
    case ALLGATHER: return EITHER(MPI_Allgather, MPI_Iallgather, in, c->count, type, out, c->count, type, comm);
    case ALLTOALL: return EITHER(MPI_Alltoall, MPI_Ialltoall, in, c->count, type, out, c->count, type, comm);
    default: return EITHER(MPI_Barrier, MPI_Ibarrier, comm);
    }
}

static void start(Group *group, Collective *c) {
    static const char *const KIND[] = {"barrier", "broadcast", "reduce", "allreduce", "allgather", "alltoall"};
    static const char *const OP[] = {"sum", "min", "max"};
    int sequence = group->collectives++;
    uint64_t seed = mix(group->salt + sequence);
    c->id = next_id();
    make_buffers(group, c, seed);
    record("enter",
           "'id':%d,'group':%d,'call':'%s','sequence':%d,'count':%d,'root':%d,'op':'%s','integers':%d,"
           "'nonblocking':%d,'seed':%" PRIu64,
           c->id, group->name, KIND[c->kind], sequence, c->count, c->root, OP[c->op], c->integers, c->nonblocking, seed);
    c->code = issue(group->comm, c);
}

static int finish(Collective *c) {
    if (c->nonblocking && c->code == MPI_SUCCESS) c->code = MPI_Wait(&c->request, MPI_STATUS_IGNORE);
    int error = record_exit(c->id, c->code, c->code ? "null" : digest(c->out.words, c->out.count));
    buffer_retire(c->in, error);
    buffer_retire(c->out, error);
    return error;
}

static int collective(Group *group, Collective c) {
    start(group, &c);
    return finish(&c);
}

/* Gathers each member's process number and its name for the group. */
static int roll_call(Group *group, int process) {
    int mine[2] = {process, group->name}, all[MAX_RANKS][2], length = 0;
    char roll[12 * MAX_RANKS] = "null";
    int id = enter_plain(group, "roll", 0);
    int code = MPI_Allgather(mine, 2, MPI_INT, all, 2, MPI_INT, group->comm);
    for (int rank = 0; code == MPI_SUCCESS && rank < group->size; rank++) {
        length += sprintf(roll + length, "%s[%d,%d]%s", rank ? "," : "[", all[rank][0], all[rank][1],
                          rank + 1 == group->size ? "]" : "");
        group->salt = mix(group->salt + all[rank][0] + ((uint64_t)all[rank][1] << 16));
    }
    return record_exit(id, code, roll);
}

static int record_integer(int id, int code, int value) {
    char text[16];
    snprintf(text, sizeof text, "%d", value);
    return record_exit(id, code, text);
}

/* Leaves the greatest of the members' values. */
static int vote(Group *group, int *value) {
    int id = enter_plain(group, "vote", *value);
    int code = MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_INT, MPI_MAX, group->comm);
    return record_integer(id, code, *value);
}

static int receive(const Group *group, int from, int room) {
    Buffer buffer = buffer_new(next_id(), room);
    MPI_Status status;
    int count = 0;
    record("enter", "'id':%d,'group':%d,'call':'receive','peer':%d,'count':%d", buffer.id, group->name, from, room);
    int code = MPI_Recv(buffer.words, room, MPI_DOUBLE, from, MPI_ANY_TAG, group->comm, &status);
    if (code == MPI_SUCCESS) MPI_Get_count(&status, MPI_DOUBLE, &count);
    int error = record_exit(buffer.id, code, code ? "null" : digest(buffer.words, count));
    buffer_retire(buffer, error);
    return error;
}

/* Sends a burst of mixed sizes up a ring, and receives one. It goes on after an error, so that a gap would show. */
static int exchange(const Group *group, uint64_t seed) {
    static const int COUNTS[] = {1, 9, 500, 3000, 9000, MESSAGE_WORDS};
    int distance = 1 + seed % (group->size - 1), to = (group->rank + distance) % group->size;
    int codes[BURST], error = 0;
    Buffer buffers[BURST];
    MPI_Request requests[BURST];
    for (int i = 0; i < BURST; i++) {
        seed = mix(seed);
        int count = capped(COUNTS[seed % 6]);
        buffers[i] = buffer_new(next_id(), count);
        fill_block(buffers[i].words, count, seed, group->rank, to);
        record("enter", "'id':%d,'group':%d,'call':'send','peer':%d,'count':%d,'seed':%" PRIu64, buffers[i].id,
               group->name, to, count, seed);
        codes[i] = MPI_Isend(buffers[i].words, count, MPI_DOUBLE, to, i, group->comm, &requests[i]);
    }
    for (int i = 0; i < BURST; i++)
        error |= receive(group, (group->rank + group->size - distance) % group->size, MESSAGE_WORDS);
    for (int i = 0; i < BURST; i++) {
        if (codes[i] == MPI_SUCCESS) codes[i] = MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
        error |= record_exit(buffers[i].id, codes[i], "null");
        buffer_retire(buffers[i], codes[i]);
    }
    return error;
}

static int wait_if_started(int code, MPI_Request *request) {
    return code == MPI_SUCCESS ? MPI_Wait(request, MPI_STATUS_IGNORE) : code;
}

/* Whether to make a call again, within the same entry of the record: through an outage, or until new spares have joined. */
static bool tries_again(int code, int tries) {
    int class;
    MPI_Error_class(code, &class);
    if (number("patient") && code == MPIX_ERR_NO_QUORUM) return record("no_quorum", "'tries':%d", tries), true;
    return number("joins") && class == MPI_ERR_SPAWN && tries < 200 && (usleep(50000), true);
}

static int agree(const Group *group, int *flag, bool nonblocking) {
    MPI_Request request;
    int id = next_id();
    record("enter", "'id':%d,'group':%d,'call':'agree','value':%d", id, group->name, *flag);
    int code, tries = 0;
    do
        code = nonblocking ? wait_if_started(MPIX_Comm_iagree(group->comm, flag, &request), &request)
                           : MPIX_Comm_agree(group->comm, flag);
    while (tries_again(code, ++tries));
    return record_integer(id, code, *flag);
}

/* Replaces the group by its successor, if there is one. */
static int renew(Group *group, bool with_spares, bool nonblocking) {
    MPI_Comm next;
    MPI_Request request;
    int id = next_id();
    record("enter", "'id':%d,'group':%d,'call':'%s'", id, group->name, with_spares ? "rebuild" : "shrink");
    int code, tries = 0;
    do
        code = with_spares   ? MPIX_Comm_rebuild(group->comm, &next)
               : nonblocking ? wait_if_started(MPIX_Comm_ishrink(group->comm, &next, &request), &request)
                             : MPIX_Comm_shrink(group->comm, &next);
    while (tries_again(code, ++tries));
    int error = record_exit(id, code, "null");
    if (error) return error;
    if (group->comm != MPI_COMM_WORLD) MPI_Comm_free(&group->comm);
    *group = group_new(next, group->name + 1);
    return MPI_SUCCESS;
}
