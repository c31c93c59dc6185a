/* A call's buffers. Once guarded, each ends at a page that cannot be touched, inputs are read-only, and all vanish with the call. */
#pragma once

#include <stdbool.h>
#include <sys/mman.h>

#include "../workload/data.h"

static bool is_guarded;

static size_t in_whole_pages(size_t bytes) { return (bytes + getpagesize() - 1) / getpagesize() * getpagesize(); }

static Buffer take_buffer(int id, size_t count) {
    if (!is_guarded) return buffer_new(id, count);
    size_t bytes = in_whole_pages(8 * count);
    char *pages = mmap(NULL, bytes + getpagesize(), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED || mprotect(pages, bytes, PROT_READ | PROT_WRITE)) abort();
    Buffer buffer = {(uint64_t *)(pages + bytes) - count, count, id};
    poison(buffer);
    return buffer;
}

static char *first_page(Buffer buffer) { return (char *)(buffer.words + buffer.count) - in_whole_pages(8 * buffer.count); }

static void seal(Buffer buffer) {
    if (is_guarded && mprotect(first_page(buffer), in_whole_pages(8 * buffer.count), PROT_READ)) abort();
}

/* A guarded buffer keeps its addresses, so that no later one hides a late access. */
static void give_back(Buffer buffer, int error) {
    if (!is_guarded) buffer_retire(buffer, error);
    else if (buffer.count)
        mmap(first_page(buffer), in_whole_pages(8 * buffer.count), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
}

/* Whoever still reads it gets wrong data, or crashes if it is guarded. */
static void poison_and_unmap(Buffer buffer) {
    if (is_guarded) give_back(buffer, 0);
    else poison(buffer);
}

/* A page in the middle of a guarded buffer can no longer be touched. */
static void tear(Buffer buffer) {
    if (mprotect(first_page(buffer) + in_whole_pages(4 * buffer.count), getpagesize(), PROT_NONE)) abort();
}
