/* The checked calls. Each has fresh data, whose result a rank can check without work for every other rank. */
#pragma once

#include "record.h"
#include <math.h>
#include <setjmp.h>

enum { SUM_COUNT = 8, HALO_WORDS = 512, HALO_BURST = 3, HALO_TAG = 1, FLOOD_TAG, LINK_TAG, GRID_TAG };
enum { SIDES = 4 };

/* The group of the moment, and what this rank has done in it. The epoch counts the shrinks before it. */
static struct group {
    MPI_Comm comm;
    int epoch, rank, size;
    uint32_t completed, received, members, results, sum;
    double reference[SUM_COUNT]; /* Computed by the first sum, so that it does not count as time to recover. */
} group;

/* The latest call. One that fails jumps to on_error. */
static struct {
    double entry_s, exit_s;
    int code;
    bool collective;
    const char *text; /* While it is under way. */
} call;
static jmp_buf on_error;
static int process, wrong_results;

/* What recovery has to end: requests that use the buffer, and communicators split from the group. */
static MPI_Request transposing = MPI_REQUEST_NULL, *pending;
static int pending_count;
static MPI_Comm lines[2] = {MPI_COMM_NULL, MPI_COMM_NULL};
static double transposing_since_s; /* 0 unless a nonblocking transpose is unfinished. */

static void enter(bool collective, const char *text) {
    call.text = text;
    call.collective = collective;
    call.entry_s = now_s();
    slot->entered += collective;
}

static void leave(int code) {
    call.exit_s = now_s();
    call.code = code;
    call.text = NULL;
    if (code != MPI_SUCCESS) longjmp(on_error, 1);
    group.completed += call.collective;
}

#define COLLECTIVE(made) (enter(true, #made), leave(made))
#define CALL(made) (enter(false, #made), leave(made))

static MPI_Request *new_request(void) {
    pending = realloc(pending, (pending_count + 1) * sizeof *pending);
    require(pending, "requests");
    pending[pending_count] = MPI_REQUEST_NULL;
    return &pending[pending_count++];
}

static void wait_for_pending(void) {
    for (int i = 0; i < pending_count; i++) CALL(MPI_Wait(&pending[i], MPI_STATUS_IGNORE));
    pending_count = 0;
}

static void check(bool exact, const char *what) {
    if (!exact && wrong_results++ < 3) record("wrong %d %d %s", process, group.epoch, what);
}

static double reduced(double value, MPI_Op op) {
    COLLECTIVE(MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, op, group.comm));
    return value;
}

static bool anybody(bool says) {
    return reduced(says, MPI_MAX);
}

static uint64_t fresh_key(void) {
    return mix(group.epoch, slot->entered);
}

static uint64_t bits_of(double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

/* A different rank holds the minimum each time. */
static void step(void) {
    uint64_t key = fresh_key();
    double least = key >> 24, mine = least;
    if (key % group.size != (uint64_t)group.rank) mine += 1 + mix(key, group.rank) % 1000;
    double result = reduced(mine, MPI_MIN);
    check(result == least, "step");
    group.results = mix(group.results, bits_of(result));
}

/* Of both signs and many magnitudes, so that another order of addition gives other bits. */
static double addend(int rank, int element) {
    uint64_t bits = mix(rank, element);
    return ldexp((double)(bits >> 11) - 0x1p52, (int)(bits % 16) - 60);
}

static double tree_sum(int low, int high, int element) {
    if (high - low == 1) return addend(low, element);
    int half = 1;
    while (2 * half < high - low) half *= 2;
    return tree_sum(low, low + half, element) + tree_sum(low + half, high, element);
}

/* Scaling by a power of two is exact, so one reference serves for every call. */
static void sum(int count) {
    double values[SUM_COUNT];
    int scale = slot->entered % 512;
    for (int i = 0; i < SUM_COUNT && !group.sum; i++) group.reference[i] = tree_sum(0, group.size, i);
    for (int i = 0; i < count; i++) values[i] = ldexp(addend(group.rank, i), scale);
    COLLECTIVE(MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE, MPI_SUM, group.comm));
    for (int i = 0; i < count; i++) {
        check(bits_of(values[i]) == bits_of(ldexp(group.reference[i], scale)), "sum");
        group.results = mix(group.results, bits_of(values[i]));
    }
    group.sum = mix(0, bits_of(ldexp(values[0], -scale)));
}

static void fill(uint64_t *words, size_t count, uint64_t key) {
    for (size_t i = 0; i < count; i++) words[i] = key + i * 0x9e3779b97f4a7c15;
}

static bool is_filled(const uint64_t *words, size_t count, uint64_t key) {
    uint64_t difference = 0;
    for (size_t i = 0; i < count; i++) difference |= words[i] ^ (key + i * 0x9e3779b97f4a7c15);
    return !difference;
}

static uint64_t message_key(int sender, uint32_t number) {
    return mix(mix(group.epoch, sender), number);
}

static int halo_words(uint32_t number) {
    return 1 + mix(number, 0) % HALO_WORDS;
}

/* Numbered messages round a ring whose stride crosses machines. They are small enough to be buffered. */
static void halo(void) {
    int stride = group.size / 3 + 1, count;
    int to = (group.rank + stride) % group.size, from = (group.rank + group.size - stride) % group.size;
    uint64_t words[HALO_WORDS];
    MPI_Status status;
    for (int i = 0; i < HALO_BURST; i++) {
        uint32_t number = slot->sent++;
        fill(words, halo_words(number), message_key(group.rank, number));
        CALL(MPI_Send(words, halo_words(number), MPI_UINT64_T, to, HALO_TAG, group.comm));
    }
    for (int i = 0; i < HALO_BURST; i++) {
        CALL(MPI_Recv(words, HALO_WORDS, MPI_UINT64_T, from, HALO_TAG, group.comm, &status));
        MPI_Get_count(&status, MPI_UINT64_T, &count);
        uint32_t number = group.received++;
        check(count == halo_words(number) && is_filled(words, count, message_key(from, number)), "message");
    }
}

/* The program's only large memory: resident from the start, so that it can be told from the library's. */
static struct {
    uint64_t *words;
    size_t bytes;
} buffer;

static void release_buffer(void) {
    if (buffer.bytes) munmap(buffer.words, buffer.bytes);
    buffer.bytes = 0;
}

static uint64_t *hold_buffer(size_t words) {
    if (buffer.bytes == words * 8) return buffer.words;
    release_buffer();
    buffer.bytes = words * 8;
    buffer.words =
        mmap(NULL, buffer.bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    require(buffer.words != MAP_FAILED, "buffer");
    return buffer.words;
}

struct transpose {
    uint64_t key, *out, *in;
    size_t block_words;
    int rank, size;
};

static struct transpose prepare_transpose_among(int rank, int size, uint64_t key, size_t bytes) {
    size_t words = bytes / 8 / size ? bytes / 8 / size : 1;
    uint64_t *out = hold_buffer(2 * words * size);
    for (int to = 0; to < size; to++) fill(out + to * words, words, mix(mix(key, rank), to));
    return (struct transpose){key, out, out + words * size, words, rank, size};
}

static struct transpose prepare_transpose(size_t bytes) {
    return prepare_transpose_among(group.rank, group.size, fresh_key(), bytes);
}

static void run_transpose(struct transpose t) {
    int count = t.block_words;
    COLLECTIVE(MPI_Alltoall(t.out, count, MPI_UINT64_T, t.in, count, MPI_UINT64_T, group.comm));
}

static void check_transpose(struct transpose t) {
    bool exact = true;
    for (int from = 0; from < t.size; from++)
        exact &= is_filled(t.in + from * t.block_words, t.block_words, mix(mix(t.key, from), t.rank));
    check(exact, "transpose");
}
