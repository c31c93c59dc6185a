/* Whether a nonblocking transpose advances while its caller computes.
 *
 * The transpose is an all-to-all of 48 MiB from each rank. It is timed blocking. Then it is started, every
 * rank computes for 1.2 times as long with no MPI call, and wait_us is what then remains.
 */
#define _POSIX_C_SOURCE 200809L
#include "bench.h"
#include <time.h>

enum { BUFFER_BYTES = 48 << 20, ROUNDS = 3 };

static uint64_t *out, *in;
static size_t words;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static double blocking(void) {
    double start = now();
    MPI_Alltoall(out, words, MPI_UINT64_T, in, words, MPI_UINT64_T, MPI_COMM_WORLD);
    return now() - start;
}

static double wait_after(double computing_seconds) {
    MPI_Request request;
    MPI_Ialltoall(out, words, MPI_UINT64_T, in, words, MPI_UINT64_T, MPI_COMM_WORLD, &request);
    for (double end = now() + computing_seconds; now() < end;)
        continue;
    double start = now();
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return now() - start;
}

/* One checked transpose, which blocks if there is nothing to compute. Returns the slowest rank's wait. */
static double transpose(double computing_seconds) {
    static int round;
    round++;
    for (int peer = 0; peer < size; peer++)
        fill(out + peer * words, words, seed(rank, round, peer));
    MPI_Barrier(MPI_COMM_WORLD);
    double seconds = slowest(computing_seconds > 0 ? wait_after(computing_seconds) : blocking());
    for (int peer = 0; peer < size; peer++)
        check(in + peer * words, words, seed(peer, round, rank));
    return seconds;
}

static double mean_seconds(double computing_seconds) {
    double seconds = 0;
    transpose(computing_seconds); /* to warm up */
    for (int round = 0; round < ROUNDS; round++)
        seconds += transpose(computing_seconds);
    return seconds / ROUNDS;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    words = BUFFER_BYTES / 8 / size;
    out = allocate(words * size), in = allocate(words * size);
    double blocking_seconds = mean_seconds(0), wait_seconds = mean_seconds(1.2 * blocking_seconds);
    if (rank == 0)
        printf("overlap blocking_us=%.0f wait_us=%.1f wait_percent=%.1f\n", blocking_seconds * 1e6,
               wait_seconds * 1e6, 100 * wait_seconds / blocking_seconds);
    free(out), free(in);
    return MPI_Finalize();
}
