/* A shared window. On the record it is a group, in which stores, a fence and loads are an allgather. */
#pragma once

#include "derived.h"
#include "post.h"

enum { PART_WORDS = 3000, HOLD_US = 300 };

typedef struct {
    MPI_Win handle;
    Group group;
} Window;

/* The last word of each part is a counter, which that rank's lock guards. */
static uint64_t *part_of(const Window *window, int rank) {
    MPI_Aint bytes;
    int unit;
    uint64_t *part;
    MPI_Win_shared_query(window->handle, rank, &bytes, &unit, &part);
    return part;
}

static int window_open(Group *parent, Window *window) {
    uint64_t *mine;
    int id = enter_plain(parent, "win_allocate_shared", 0);
    int code = MPI_Win_allocate_shared(8 * (PART_WORDS + 1), 8, MPI_INFO_NULL, parent->comm, &mine, &window->handle);
    if (code) window->handle = MPI_WIN_NULL;
    else {
        MPI_Win_set_errhandler(window->handle, MPI_ERRORS_RETURN);
        window->group = adopt(parent, parent->comm, "window", 0, parent->rank);
        mine[PART_WORDS] = 0;
    }
    return record_exit(id, code, "null");
}

static void window_close(Window *window, int error) {
    if (window->handle == MPI_WIN_NULL) return;
    if (error) record("freed", "'group':%d", window->group.name);
    double from_s = now_s();
    MPI_Win_free(&window->handle);
    record("free", "'from_s':%.6f", from_s);
}

static int fence(Window *window) {
    int id = enter_plain(&window->group, "fence", 0);
    return record_exit(id, MPI_Win_fence(0, window->handle), "null");
}

static int share_parts(Window *window, int words) {
    Group *group = &window->group;
    int id = next_id(), sequence = group->collectives++;
    uint64_t seed = mix(group->salt + sequence), *all = malloc(8L * words * group->size);
    record("enter", "'id':%d,'group':%d,'call':'allgather','sequence':%d,'count':%d,'seed':%" PRIu64, id, group->name,
           sequence, words, seed);
    fill_block(part_of(window, group->rank), words, seed, group->rank, 0);
    int code = MPI_Win_fence(0, window->handle);
    for (int rank = 0; !code && rank < group->size; rank++) memcpy(all + rank * words, part_of(window, rank), 8 * words);
    int error = record_exit(id, code, code ? "null" : digest(all, words * group->size));
    free(all);
    return error ? error : fence(window);
}

/* The lock is held for a while, so that a second holder would take the same ticket, and a fault may find it held. */
static int take_ticket(Window *window, int owner) {
    volatile uint64_t *counter = part_of(window, owner) + PART_WORDS;
    int id = enter_with_peer(&window->group, "lock", owner), ticket = 0;
    int code = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, owner, 0, window->handle);
    if (!code) {
        ticket = *counter;
        usleep(HOLD_US);
        *counter = ticket + 1;
        code = MPI_Win_unlock(owner, window->handle);
    }
    return record_integer(id, code, ticket);
}

/* A rank that gives up frees the window, since the others may be waiting for it in a fence. */
static int use_window(Window *window, uint64_t random) {
    int error = share_parts(window, 1 + random % PART_WORDS);
    for (int i = 0; i < 4 && !error; i++) error = take_ticket(window, (random >> (16 + 8 * i)) % window->group.size);
    if (!error) error = fence(window);
    if (error) window_close(window, error);
    return error;
}
