/* What every test program shares: checks that end the job, repeatable data, and named cases. */
#ifndef CHECK_H
#define CHECK_H

#define _GNU_SOURCE
#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define LENGTH(array) (sizeof(array) / sizeof *(array))
#define WORLD MPI_COMM_WORLD

static int rank, size; /* in the world */

#define CHECK(condition, ...)                                                                     \
    do {                                                                                          \
        if (!(condition)) {                                                                       \
            char detail_[1024];                                                                   \
            snprintf(detail_, sizeof detail_, __VA_ARGS__);                                       \
            fprintf(stderr, "%s:%d: rank %d of %d: not %s: %s\n", __FILE__, __LINE__, rank, size, \
                    #condition, detail_);                                                         \
            MPI_Abort(WORLD, EXIT_FAILURE);                                                       \
            exit(EXIT_FAILURE);                                                                   \
        }                                                                                         \
    } while (0)

static inline uint64_t mix(uint64_t hash, uint64_t word) {
    uint64_t x = (hash ^ word * 0xd1342543de82ef95u) + 0x9e3779b97f4a7c15u;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
    x = (x ^ x >> 27) * 0x94d049bb133111ebu;
    return x ^ x >> 31;
}

static inline uint64_t mix3(uint64_t seed, uint64_t a, uint64_t b) {
    return mix(mix(mix(0, seed), a), b);
}

/* Either sign, a full mantissa and a spread of exponents: almost any other order of sums changes the bits. */
static inline double awkward_double(uint64_t hash) {
    uint64_t bits = (hash & 0x800fffffffffffffu) | (1015 + (hash >> 52 & 15)) << 52;
    double value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

/* Where the reference tree splits a run of ranks: the largest power of two below its length. */
static inline int left_ranks(int ranks) {
    int left = 1;
    while (2 * left < ranks)
        left *= 2;
    return left;
}

/* Writes the bytes that belong to a seed. No two words of them are alike. */
static inline void fill(void *buffer, size_t bytes, uint64_t seed) {
    uint64_t stride = mix(seed, 1) | 1, word = mix(seed, 2);
    size_t at = 0;
    for (; at + sizeof word <= bytes; at += sizeof word, word += stride)
        memcpy((char *)buffer + at, &word, sizeof word);
    memcpy((char *)buffer + at, &word, bytes - at);
}

static inline bool is_filled(const void *buffer, size_t bytes, uint64_t seed) {
    uint64_t stride = mix(seed, 1) | 1, word = mix(seed, 2);
    size_t at = 0;
    for (; at + sizeof word <= bytes; at += sizeof word, word += stride)
        if (memcmp((const char *)buffer + at, &word, sizeof word) != 0)
            return false;
    return memcmp((const char *)buffer + at, &word, bytes - at) == 0;
}

/* A buffer has a guard at each end, which `release` checks. The data is aligned to 16 bytes and no better. */
enum { GUARD_BYTES = 48, UNWRITTEN = 0xdead };

static inline char *guarded(size_t bytes) {
    char *block = malloc(bytes + 2 * GUARD_BYTES);
    CHECK(block, "no memory for %zu bytes", bytes);
    fill(block, GUARD_BYTES, UNWRITTEN);
    fill(block + GUARD_BYTES, bytes, UNWRITTEN);
    fill(block + GUARD_BYTES + bytes, GUARD_BYTES, UNWRITTEN);
    return block + GUARD_BYTES;
}

static inline void release(void *buffer, size_t bytes) {
    char *block = (char *)buffer - GUARD_BYTES;
    CHECK(is_filled(block, GUARD_BYTES, UNWRITTEN), "written before a buffer of %zu bytes", bytes);
    CHECK(is_filled(block + GUARD_BYTES + bytes, GUARD_BYTES, UNWRITTEN),
          "written after a buffer of %zu bytes", bytes);
    free(block);
}

static inline int class_of(int error) {
    int error_class;
    MPI_Error_class(error, &error_class);
    return error_class;
}

enum { FILES = 4096 };

/* For a program that looks for the library's descriptors. They then have numbers below FILES. */
static inline void keep_descriptors_low(void) {
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    rlim_t files = limit.rlim_max < FILES ? limit.rlim_max : FILES;
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){files, files});
}

/* Only then can a program put something on the library's numbers. The library may take 0.4 ms to see the new limit. */
static inline void raise_file_limit(void) {
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){limit.rlim_max, limit.rlim_max});
    usleep(1000);
}

/* A figure of /proc/self/status. Resident memory includes the shared pages that the process has touched. */
static inline long status_kib(const char *label) {
    FILE *status = fopen("/proc/self/status", "r");
    CHECK(status, "cannot open /proc/self/status");
    char line[256];
    long kib = -1;
    while (fgets(line, sizeof line, status))
        if (strncmp(line, label, strlen(label)) == 0)
            kib = atol(line + strlen(label));
    fclose(status);
    CHECK(kib > 0, "no %s", label);
    return kib;
}

typedef struct {
    const char *name;
    void (*run)(void);
} Case;

#define CASE(function) {#function, function}

/* A number that a case may take after its name. */
static long long argument;

/* The error class that MPI_Finalize must give. A case sets it if it loses a rank or a message, and does not recover. */
static int finalize_class = MPI_SUCCESS;

/* The whole of a main function. Each rank says when it has passed, so that a lost rank cannot look like
 * success. */
static inline int run_case(int argc, char **argv, const Case *cases, size_t count) {
#ifdef THREAD_LEVEL
    int provided;
    MPI_Init_thread(&argc, &argv, THREAD_LEVEL, &provided);
    CHECK(provided == THREAD_LEVEL, "level %d", provided);
#else
    MPI_Init(&argc, &argv);
#endif
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    size_t chosen = 0;
    while (chosen < count && (argc < 2 || strcmp(argv[1], cases[chosen].name) != 0))
        chosen++;
    CHECK(chosen < count, "name one of this program's cases");
    argument = argc > 2 ? atoll(argv[2]) : 0;
    cases[chosen].run();
    char text[MPI_MAX_ERROR_STRING];
    int code = MPI_Finalize(), length;
    MPI_Error_string(code, text, &length);
    CHECK(class_of(code) == finalize_class, "%s", text);
    printf("rank %d of %d passed\n", rank, size);
    return 0;
}

#endif
