/* Inputs made from seeds and digests of outputs, which reference.py recomputes, and watched buffers. */
#pragma once

#include <inttypes.h>
#include <pthread.h>

#include "record.h"

enum { LANES = 13, RECENT_BUFFERS = 8, FAILED_BUFFERS = 4096 };
static const uint64_t STRIDE = 0x1e3779b97f, POISON = 0xdeadbeefdeadbeef;

/* SplitMix64's output function. */
static uint64_t mix(uint64_t x) {
    x += 0x9e3779b97f4a7c15;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
    x = (x ^ x >> 27) * 0x94d049bb133111eb;
    return x ^ x >> 31;
}

/* Data to be moved: an arithmetic progression, so that the digest of 48 MiB has a closed form. */
static void fill_block(uint64_t *words, size_t count, uint64_t seed, int from, int to) {
    uint64_t first = mix(seed + ((uint64_t)from << 16) + to) >> 2;
    for (size_t i = 0; i < count; i++) words[i] = first + i * STRIDE;
}

/* Lanes 3 to 5 hold subnormals, signed zeros and rare NaNs. Magnitudes differ by up to 2^64, so order shows. */
static uint64_t operand(uint64_t seed, int rank, int lane) {
    uint64_t random = mix(seed + ((uint64_t)rank << 16) + lane), fraction = random & 0x800fffffffffffff;
    uint64_t scale = random >> 52 & 63;
    if (lane == 3) return fraction;
    if (lane == 4) return random & 0x8000000000000000;
    if (lane == 5 && scale == 0) return fraction | 0x7ff8000000000000;
    return fraction | (991 + scale) << 52;
}

/* Later elements repeat the first few in an order that has no period, so that any shift or swap of pieces shows. */
static void fill_operands(uint64_t *words, size_t count, uint64_t seed, int rank) {
    for (size_t i = 0; i < count; i++) words[i] = i < LANES ? operand(seed, rank, i) : words[mix(i) % LANES];
}

/* The exact sum of each word times its position, as a JSON string that lasts until the next call. */
static const char *digest(const uint64_t *words, size_t count) {
    static _Thread_local char text[40];
    unsigned __int128 sum = 0;
    for (size_t i = 0; i < count; i++) sum += (unsigned __int128)words[i] * (i + 1);
    snprintf(text, sizeof text, "'%016" PRIx64 "%016" PRIx64 "'", (uint64_t)(sum >> 64), (uint64_t)sum);
    return text;
}

typedef struct {
    uint64_t *words;
    size_t count;
    int id;
} Buffer;

static Buffer recent_buffers[RECENT_BUFFERS], failed_buffers[FAILED_BUFFERS];

static void poison(Buffer buffer) {
    for (size_t i = 0; i < buffer.count; i++) buffer.words[i] = POISON;
}

static Buffer buffer_new(int id, size_t count) {
    Buffer buffer = {malloc(8 * count + 8), count, id};
    poison(buffer);
    return buffer;
}

static void buffer_release(Buffer buffer) {
    uint64_t changed = 0;
    for (size_t i = 0; i < buffer.count; i++) changed |= buffer.words[i] ^ POISON;
    if (changed) record("touched", "'id':%d", buffer.id);
    free(buffer.words);
}

/* Poisons a returned call's buffer, and keeps it: a late write shows here, and a late read in a peer's result. */
static void buffer_retire(Buffer buffer, int error) {
    static unsigned recent, failed;
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&lock);
    Buffer *slot = error ? &failed_buffers[failed++ % FAILED_BUFFERS] : &recent_buffers[recent++ % RECENT_BUFFERS];
    poison(buffer);
    buffer_release(*slot);
    *slot = buffer;
    pthread_mutex_unlock(&lock);
}

static void buffers_release_all(void) {
    for (int i = 0; i < RECENT_BUFFERS; i++) buffer_release(recent_buffers[i]);
    for (int i = 0; i < FAILED_BUFFERS; i++) buffer_release(failed_buffers[i]);
}
