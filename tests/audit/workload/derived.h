/* Communicators that a step makes from its group, uses and frees, so that faults strike their making too. */
#pragma once

#include "messages.h"
#include "wide.h"

/* In place of an error's class: only a derived group failed, and every member of the parent knows. */
enum { DERIVED_FAILED = -1, THREADS = 2 };

/* A program that makes the last two must revoke after an error: they would wait for a live rank that has given up. */
typedef enum { GRID, GRAPH, ROW, SUBSET, INTER, DERIVATIONS } Derivation;

/* Members that give one kind and colour at one place in the parent's sequence should be ranked by their keys. */
static Group adopt(const Group *parent, MPI_Comm comm, const char *kind, int colour, int key) {
    static _Atomic int name = -1;
    Group group = {.comm = comm, .name = --name, .salt = mix(parent->salt + parent->collectives + colour * 77 + *kind)};
    int is_inter;
    if (comm == MPI_COMM_NULL) return group;
    MPI_Comm_rank(comm, &group.rank);
    MPI_Comm_size(comm, &group.size);
    MPI_Comm_test_inter(comm, &is_inter);
    group.peers = group.size;
    if (is_inter) {
        /* On the record the two halves are one group, ranked like the parent. */
        MPI_Comm_remote_size(comm, &group.peers);
        if (parent->peers == parent->size ? parent->rank < parent->size / 2 : parent->first_peer) group.first_peer = group.size;
        else group.rank += group.peers;
        group.size += group.peers;
    }
    record("group", "'group':%d,'rank':%d,'size':%d,'parent':%d,'origin':['%s',%d,%d],'key':%d", group.name, group.rank,
           group.size, parent->name, kind, parent->collectives, colour, key);
    return group;
}

/* Others may be waiting in a group that is freed after an error, so that free is on the record. */
static void release(Group *group, int error) {
    if (group->comm == MPI_COMM_NULL) return;
    if (error) record("freed", "'group':%d", group->name);
    MPI_Comm_free(&group->comm);
}

/* A rank cannot know by itself that all have got a new group, or that all is well in theirs. */
static int settle(Group *parent, int error) {
    int failed = error != 0;
    error = vote(parent, &failed);
    return error ? error : failed ? DERIVED_FAILED : 0;
}

/* For the calls that make a group without being collectives of the parent. */
static int enter_partial(const Group *parent, const char *call) {
    int id = next_id();
    record("enter", "'id':%d,'group':%d,'call':'%s'", id, parent->name, call);
    return id;
}

static int made(int id, int code, MPI_Comm *comm) {
    if (code != MPI_SUCCESS) *comm = MPI_COMM_NULL;
    return record_exit(id, code, "null");
}

/* Periodic along its first axis only, so that some neighbours are MPI_PROC_NULL, and some the same rank twice. */
static int make_grid(Group *parent, Group *grid) {
    MPI_Comm comm;
    int lengths[2] = {0}, periodic[2] = {1, 0}, id = enter_plain(parent, "cart_create", 0);
    MPI_Dims_create(parent->size, 2, lengths);
    int error = made(id, MPI_Cart_create(parent->comm, 2, lengths, periodic, 1, &comm), &comm);
    *grid = adopt(parent, comm, "grid", 0, parent->rank);
    int width = lengths[1], column = parent->rank % width;
    int sources[] = {(parent->rank + parent->size - width) % parent->size, (parent->rank + width) % parent->size,
                     column ? parent->rank - 1 : MPI_PROC_NULL, column + 1 < width ? parent->rank + 1 : MPI_PROC_NULL};
    for (int i = 0; i < DEGREE; i++) grid->sources[i] = sources[i], grid->source_slots[i] = i ^ 1;
    grid->degree = DEGREE;
    return settle(parent, error);
}

/* No edge has a way back, unless the group is small. */
static int make_graph(Group *parent, Group *graph) {
    MPI_Comm comm;
    int sources[DEGREE], destinations[DEGREE], weights[DEGREE] = {1, 1, 1, 1}, size = parent->size;
    for (int i = 0; i < DEGREE; i++) {
        sources[i] = (parent->rank + size - (1 << i) % size) % size;
        destinations[i] = (parent->rank + (1 << i)) % size;
    }
    int id = enter_plain(parent, "dist_graph_create", 0);
    int code = MPI_Dist_graph_create_adjacent(parent->comm, DEGREE, sources, weights, DEGREE, destinations, weights,
                                              MPI_INFO_NULL, 1, &comm);
    int error = made(id, code, &comm);
    *graph = adopt(parent, comm, "network", 0, parent->rank);
    for (int i = 0; i < DEGREE; i++) graph->sources[i] = sources[i], graph->source_slots[i] = i;
    graph->degree = DEGREE;
    return settle(parent, error);
}

static int make_row(Group *parent, Group *row) {
    Group grid;
    int lengths[2] = {0}, error = make_grid(parent, &grid);
    MPI_Dims_create(parent->size, 2, lengths);
    if (!error) {
        MPI_Comm comm;
        int id = enter_plain(&grid, "cart_sub", 0);
        error = made(id, MPI_Cart_sub(grid.comm, (int[]){1, 0}, &comm), &comm);
        *row = adopt(parent, comm, "row", parent->rank % lengths[1], parent->rank);
        error = settle(parent, error);
    }
    release(&grid, error);
    return error;
}

/* The even ranks and the odd, each in reverse. */
static int make_subset(Group *parent, Group *subset) {
    MPI_Comm comm;
    MPI_Group all, some;
    int colour = parent->rank % 2, last = parent->size - 1 - (parent->size - 1 + colour) % 2;
    MPI_Comm_group(parent->comm, &all);
    MPI_Group_range_incl(all, 1, (int[][3]){{last, colour, -2}}, &some);
    int id = enter_partial(parent, "create_group");
    int error = made(id, MPI_Comm_create_group(parent->comm, some, 7, &comm), &comm);
    MPI_Group_free(&all);
    MPI_Group_free(&some);
    *subset = adopt(parent, comm, "subset", colour, -parent->rank);
    return settle(parent, error);
}

static int make_inter(Group *parent, Group *inter) {
    MPI_Comm comm;
    int middle = parent->size / 2, colour = parent->rank >= middle, id = enter_plain(parent, "halve", colour);
    int error = made(id, MPI_Comm_split(parent->comm, colour, 0, &comm), &comm);
    Group half = adopt(parent, comm, "half", colour, parent->rank);
    if (!(error = settle(parent, error))) {
        id = enter_partial(parent, "intercomm_create");
        error = made(id, MPI_Intercomm_create(half.comm, 0, parent->comm, colour ? 0 : middle, 9, &comm), &comm);
        *inter = adopt(parent, comm, "inter", 0, parent->rank);
        error = settle(parent, error);
    }
    release(&half, error);
    return error;
}

/* The closing barrier is made after an error too, when it must be refused. */
static int close_and_settle(Group *parent, Group *derived, int error) {
    error |= collective(derived, (Collective){.kind = BARRIER});
    return settle(parent, error);
}

static int use_derived(Group *parent, Derivation derivation, uint64_t random) {
    static int (*const MAKE[])(Group *, Group *) = {make_grid, make_graph, make_row, make_subset, make_inter};
    Group derived = {.comm = MPI_COMM_NULL};
    int error = MAKE[derivation](parent, &derived);
    if (!error) {
        /* These go on after an error: a rank that is no neighbour may yet succeed, and the calls must match its own. */
        for (int i = 0; i < 4; i++) error |= wide(&derived, wide_draw(&derived, random = mix(random)));
        error = close_and_settle(parent, &derived, error);
    }
    release(&derived, error);
    return error;
}

/* Collectives, and then messages. A wildcard receive would take the next burst's, so there is only one. */
static int mixed_calls(Group *group, uint64_t random, bool with_messages) {
    int error = 0;
    for (int i = 0; i < 3 && !error; i++) error = wide(group, wide_draw(group, random = mix(random)));
    return error || !with_messages || group->size == 1 ? error : wide_exchange(group, random);
}

static void *thread_main(void *argument) {
    Group *group = argument;
    is_own_thread = true;
    int error = group->tag > 1 ? wide_exchange(group, group->salt) : mixed_calls(group, group->salt, true);
    if (error) MPIX_Comm_revoke(group->comm);
    return error ? group : NULL;
}

/* The threads work at once, each on a duplicate of its own. Or they share the first, on which one of them makes
 * collectives and each has a tag for its messages. The record tells them apart in the same way. */
static int use_threads(Group *parent, bool shares) {
    Group copies[THREADS + 1], views[THREADS + 1];
    pthread_t threads[THREADS];
    int error = 0;
    for (int i = 0; i <= THREADS; i++) {
        MPI_Comm comm;
        int id = enter_plain(parent, "dup", 0);
        error |= made(id, MPI_Comm_dup(parent->comm, &comm), &comm);
        copies[i] = adopt(parent, comm, "copy", 0, parent->rank);
        views[i] = copies[i];
        if (shares) views[i].comm = copies[0].comm, views[i].tag = 1 + i;
    }
    if (!(error = settle(parent, error))) {
        for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, thread_main, &views[i]);
        void *failed = thread_main(&views[THREADS]);
        for (int i = 0; error |= failed != NULL, i < THREADS; i++) pthread_join(threads[i], &failed);
        error = settle(parent, error);
    }
    for (int i = THREADS; i >= 0; i--) release(&copies[i], error);
    return error;
}
