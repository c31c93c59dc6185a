/* Helpers for the testbed's programs. All hosts share one machine, hence one monotonic clock. */
#pragma once
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int rank, size;
static long wrong;

static inline double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}

static inline uint64_t mix(uint64_t a, uint64_t b) {
    uint64_t x = a * 0x9e3779b97f4a7c15u + b + 1;
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
    x = (x ^ x >> 27) * 0x94d049bb133111ebu;
    return x ^ x >> 31;
}

/* Halos and floods are filled and checked while the clock runs, so these loops use the widest vectors there
 * are. */
#if defined __x86_64__ && __GNUC__ >= 12
#define VECTORISED __attribute__((unused, optimize("O3"), target_clones("arch=x86-64-v4", "avx2", "default")))
#else
#define VECTORISED __attribute__((unused, optimize("O3")))
#endif

#define NOISE_STEP 0x9e3779b97f4a7c15u

static inline __attribute__((always_inline)) uint64_t scramble(uint64_t x) {
    x = (x ^ x >> 32) * 0xd6e8feb86659fd93u;
    return x ^ x >> 32;
}

/* Writes words that cannot be compressed. The first is scramble(key). */
VECTORISED static void fill(uint64_t *words, size_t count, uint64_t key) {
    for (size_t i = 0; i < count; i++, key += NOISE_STEP)
        words[i] = scramble(key);
}

VECTORISED static long differs(const uint64_t *words, size_t count, uint64_t key) {
    uint64_t bits = 0;
    for (size_t i = 0; i < count; i++, key += NOISE_STEP)
        bits |= words[i] ^ scramble(key);
    return bits != 0;
}

static inline uint64_t block_key(uint64_t round, int from, int to) {
    return mix(mix(round, from), to);
}

static inline int ascending(const void *a, const void *b) {
    return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

static inline double quantile(double *samples, int count, double q) {
    qsort(samples, count, sizeof *samples, ascending);
    return samples[(int)(q * (count - 1))];
}

/* Replaces each sample by its largest value on any rank. */
static inline void take_slowest(double *samples, int count) {
    MPI_Allreduce(MPI_IN_PLACE, samples, count, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
}

static inline void start(int *argc, char ***argv) {
    MPI_Init(argc, argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    setlinebuf(stdout);
}

static inline int finish(void) {
    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0)
        printf("result wrong=%ld\n", wrong);
    MPI_Finalize();
    return wrong != 0;
}
