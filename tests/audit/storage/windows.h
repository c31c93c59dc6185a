/* A leg on a window of its own. The cells are dealt round the ranks, and each part begins with a counter that gives tickets. */
#pragma once

#include "cells.h"

enum { ALLOCATED, CREATED, DYNAMIC, FLAVOURS };
enum { FENCE, POST, LOCK_ALL, LOCK_EACH, WINDOW_WAYS };

typedef struct {
    MPI_Win handle;
    MPI_Group members;
    MPI_Aint starts[CELLS]; /* The displacement of each rank's part. */
    Shape shape;
} Window;

static int begin_epoch(const Window *window, int way) {
    if (way == FENCE) return MPI_Win_fence(0, window->handle);
    if (way == LOCK_ALL) return MPI_Win_lock_all(0, window->handle);
    if (way == LOCK_EACH) return MPI_SUCCESS;
    int code = MPI_Win_post(window->members, 0, window->handle);
    return code ? code : MPI_Win_start(window->members, 0, window->handle);
}

static int end_epoch(const Window *window, int way) {
    if (way == FENCE) return MPI_Win_fence(MPI_MODE_NOSUCCEED, window->handle);
    if (way == LOCK_ALL) return MPI_Win_unlock_all(window->handle);
    if (way == LOCK_EACH) return MPI_SUCCESS;
    int code = MPI_Win_complete(window->handle);
    return code ? code : MPI_Win_wait(window->handle);
}

/* Every third cell goes by an accumulate. */
static int move_cell(const Leg *leg, const Window *window, int cell, uint64_t *data, bool writes) {
    int words = window->shape.run_words, owner = cell % leg->size;
    MPI_Aint at = window->starts[owner] + 8 * (1 + cell / leg->size * words);
    MPI_Datatype word = MPI_UINT64_T;
    MPI_Win handle = window->handle;
    if ((cell + leg->number) % 3)
        return writes ? MPI_Put(data, words, word, owner, at, words, word, handle)
                      : MPI_Get(data, words, word, owner, at, words, word, handle);
    return writes ? MPI_Accumulate(data, words, word, owner, at, words, word, MPI_REPLACE, handle)
                  : MPI_Get_accumulate(NULL, 0, word, data, words, word, owner, at, words, word, MPI_NO_OP, handle);
}

/* On the record, a whole epoch is one read or write. */
static int access_window(Leg *leg, const Window *window, int stamp, bool writes) {
    static const char *const WAYS[] = {"fence", "post", "lock_all", "lock_each"};
    Share share = deal(leg, window->shape, stamp, writes);
    int way = draw(stamp, -4 - writes) % WINDOW_WAYS;
    int id = enter(leg, writes ? "write" : "read", WAYS[way], way == FENCE || way == POST, &share, stamp);
    int code = begin_epoch(window, way);
    for (int i = 0; i < share.count && !code; i++) {
        int owner = share.cells[i] % leg->size;
        if (way == LOCK_EACH) code = MPI_Win_lock(writes ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, owner, 0, window->handle);
        if (!code) code = move_cell(leg, window, share.cells[i], share.buffer.words + i * window->shape.run_words, writes);
        if (!code && way == LOCK_EACH) code = MPI_Win_unlock(owner, window->handle);
    }
    return leave_access(id, code ? code : end_epoch(window, way), &share, writes);
}

/* On the record, the counter's owner is the call's stamp. */
static int take_ticket(Leg *leg, const Window *window, int owner) {
    uint64_t one = 1, ticket = 0;
    char text[24];
    int id = enter(leg, "ticket", "", false, NULL, owner);
    int code = MPI_Win_lock(MPI_LOCK_SHARED, owner, 0, window->handle);
    if (!code) code = MPI_Fetch_and_op(&one, &ticket, MPI_UINT64_T, owner, window->starts[owner], MPI_SUM, window->handle);
    if (!code) code = MPI_Win_unlock(owner, window->handle);
    sprintf(text, "%" PRIu64, ticket);
    return record_exit(id, code, text);
}

static int fence(Leg *leg, const Window *window) {
    int id = enter_collective(leg, "fence");
    return record_exit(id, MPI_Win_fence(MPI_MODE_NOSUCCEED, window->handle), "null");
}

static int open_window(const Leg *leg, Window *window, int flavour, Buffer part) {
    MPI_Aint bytes = 8 * part.count, start = flavour == DYNAMIC ? (MPI_Aint)part.words : 0;
    int code = MPI_Allgather(&start, 1, MPI_AINT, window->starts, 1, MPI_AINT, leg->comm);
    if (code) return code;
    if (flavour == ALLOCATED) code = MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, leg->comm, &part.words, &window->handle);
    if (flavour == CREATED) code = MPI_Win_create(part.words, bytes, 1, MPI_INFO_NULL, leg->comm, &window->handle);
    if (flavour == DYNAMIC) code = MPI_Win_create_dynamic(MPI_INFO_NULL, leg->comm, &window->handle);
    if (code) return window->handle = MPI_WIN_NULL, code;
    MPI_Win_set_errhandler(window->handle, MPI_ERRORS_RETURN);
    memset(part.words, 0, bytes);
    return flavour == DYNAMIC ? MPI_Win_attach(window->handle, part.words, bytes) : MPI_SUCCESS;
}

static int use_window(Leg *leg) {
    Window window = {.handle = MPI_WIN_NULL, .shape = {(int[]){1, 37, 2048, 9000}[draw(leg->number, -1) % 4], 1}};
    Buffer part = take_buffer(0, 1 + (CELLS / leg->size + 1) * window.shape.run_words);
    int flavour = draw(leg->number, -2) % FLAVOURS;
    MPI_Comm_group(leg->comm, &window.members);
    int id = enter(leg, "open", (const char *[]){"allocated", "created", "dynamic"}[flavour], true, NULL, 0);
    int error = record_exit(id, open_window(leg, &window, flavour, part), "null");
    for (int step = 0; step < STEPS && !error; step++) {
        int stamp = stamp_of(leg, step);
        error = fence(leg, &window);
        if (!error) error = access_window(leg, &window, stamp, true);
        if (!error) error = fence(leg, &window);
        if (!error) error = access_window(leg, &window, stamp, false);
        if (!error) error = fence(leg, &window);
        if (!error) error = take_ticket(leg, &window, draw(stamp, -3) % leg->size);
    }
    if (window.handle != MPI_WIN_NULL) {
        id = enter(leg, "close", "", false, NULL, 0);
        int freeing = record_exit(id, MPI_Win_free(&window.handle), "null");
        error = error ? error : freeing;
    }
    give_back(part, error);
    MPI_Group_free(&window.members);
    return error;
}
