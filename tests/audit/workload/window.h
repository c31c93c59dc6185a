/* A window. On the record it is a group, in which stores, a fence and loads or gets are an allgather. */
#pragma once

#include "derived.h"
#include "post.h"

enum { PART_WORDS = 3000, HOLD_US = 300 };

typedef struct {
    MPI_Win handle;
    Group group;
    uint64_t *mine, own_memory[PART_WORDS + 1];
} Window;

static bool is_one_sided(void) { return *setting("one_sided"); }

/* The last word of each part is a counter, which that rank's lock guards. */
static uint64_t *part_of(const Window *window, int rank) {
    MPI_Aint bytes;
    int unit;
    uint64_t *part;
    MPI_Win_shared_query(window->handle, rank, &bytes, &unit, &part);
    return part;
}

static int window_open(Group *parent, Window *window) {
    MPI_Aint bytes = sizeof window->own_memory;
    int id = enter_plain(parent, "win_allocate_shared", 0);
    int code = !strcmp(setting("one_sided"), "create")
                   ? MPI_Win_create(window->mine = window->own_memory, bytes, 8, MPI_INFO_NULL, parent->comm, &window->handle)
                   : (is_one_sided() ? MPI_Win_allocate : MPI_Win_allocate_shared)(bytes, 8, MPI_INFO_NULL, parent->comm,
                                                                                   &window->mine, &window->handle);
    if (code) window->handle = MPI_WIN_NULL;
    else {
        MPI_Win_set_errhandler(window->handle, MPI_ERRORS_RETURN);
        window->group = adopt(parent, parent->comm, "window", 0, parent->rank);
        window->mine[PART_WORDS] = 0;
    }
    return record_exit(id, code, "null");
}

static void window_close(Window *window, int error) {
    if (window->handle == MPI_WIN_NULL) return;
    if (error) record("freed", "'group':%d", window->group.name);
    double from_s = now_s();
    MPI_Win_free(&window->handle);
    if (!is_one_sided()) record("free", "'from_s':%.6f", from_s);
}

static int fence(Window *window) {
    int id = enter_plain(&window->group, "fence", 0);
    return record_exit(id, MPI_Win_fence(0, window->handle), "null");
}

static int read_parts(Window *window, uint64_t *all, int words) {
    if (!is_one_sided()) {
        for (int rank = 0; rank < window->group.size; rank++) memcpy(all + rank * words, part_of(window, rank), 8 * words);
        return MPI_SUCCESS;
    }
    int code = MPI_Win_lock_all(0, window->handle);
    for (int rank = 0; !code && rank < window->group.size; rank++)
        code = MPI_Get(all + rank * words, words, MPI_UINT64_T, rank, 0, words, MPI_UINT64_T, window->handle);
    return code ? code : MPI_Win_unlock_all(window->handle);
}

static int read_counter(Window *window, int owner, uint64_t *count) {
    if (!is_one_sided()) return *count = part_of(window, owner)[PART_WORDS], MPI_SUCCESS;
    int code = MPI_Fetch_and_op(NULL, count, MPI_UINT64_T, owner, PART_WORDS, MPI_NO_OP, window->handle);
    return code ? code : MPI_Win_flush(owner, window->handle);
}

static int write_counter(Window *window, int owner, const uint64_t *count) {
    if (!is_one_sided()) return part_of(window, owner)[PART_WORDS] = *count, MPI_SUCCESS;
    return MPI_Put(count, 1, MPI_UINT64_T, owner, PART_WORDS, 1, MPI_UINT64_T, window->handle);
}

static int share_parts(Window *window, int words) {
    Group *group = &window->group;
    int id = next_id(), sequence = group->collectives++;
    uint64_t seed = mix(group->salt + sequence), *all = malloc(8L * words * group->size);
    record("enter", "'id':%d,'group':%d,'call':'allgather','sequence':%d,'count':%d,'seed':%" PRIu64, id, group->name,
           sequence, words, seed);
    fill_block(window->mine, words, seed, group->rank, 0);
    int code = MPI_Win_fence(0, window->handle);
    if (!code) code = read_parts(window, all, words);
    int error = record_exit(id, code, code ? "null" : digest(all, words * group->size));
    free(all);
    return error ? error : fence(window);
}

/* The lock is held for a while, so that a second holder would take the same ticket, and a fault may find it held. */
static int take_ticket(Window *window, int owner) {
    uint64_t ticket = 0, next;
    int id = enter_with_peer(&window->group, "lock", owner);
    int code = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, owner, 0, window->handle);
    if (!code) code = read_counter(window, owner, &ticket);
    if (!code) {
        usleep(HOLD_US);
        next = ticket + 1;
        code = write_counter(window, owner, &next);
    }
    if (!code) code = MPI_Win_unlock(owner, window->handle);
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
