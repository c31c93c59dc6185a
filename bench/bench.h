/* What the benchmarks share: data that differs for each sender and round, its check, and the pace. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

static int rank, size;

static inline void begin(int *argc, char ***argv) {
    setenv("SHOAL_COMPRESSION", "off", 0); /* this data would shrink fifty times, as no model's does */
    MPI_Init(argc, argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
}

static inline void require(int holds, const char *what) {
    if (!holds) {
        fprintf(stderr, "rank %d: %s\n", rank, what);
        MPI_Abort(MPI_COMM_WORLD, 1);
    }
}

static inline uint64_t *allocate(size_t words) {
    uint64_t *memory = calloc(words, sizeof *memory);
    require(memory != NULL, "out of memory");
    return memory;
}

/* The first word of a message. The others count up from it. */
static inline uint64_t seed(int sender, int round, int part) {
    return ((uint64_t)sender << 42 | (uint64_t)part << 22 | (uint64_t)round) * 0x9e3779b97f4a7c15u + 1;
}

static inline void fill(uint64_t *data, size_t words, uint64_t first) {
    for (size_t i = 0; i < words; i++)
        data[i] = first + i;
}

static inline void check(const uint64_t *data, size_t words, uint64_t first) {
    uint64_t wrong = 0;
    for (size_t i = 0; i < words; i++)
        wrong |= data[i] ^ (first + i);
    require(!wrong, "received wrong data");
}

/* How many messages of `bytes` make up `total_bytes`, within bounds. */
static inline int repeats(size_t bytes, size_t total_bytes, int least, int most) {
    size_t count = total_bytes / bytes;
    return count < (size_t)least ? least : count > (size_t)most ? most : (int)count;
}

static inline double slowest(double seconds) {
    MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return seconds;
}

static inline int compare_times(const void *left, const void *right) {
    return (*(const double *)left > *(const double *)right) - (*(const double *)left < *(const double *)right);
}

static inline double median(double *times, int count) {
    qsort(times, count, sizeof *times, compare_times);
    return times[count / 2];
}
