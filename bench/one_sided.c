/* One-sided calls from rank 0 to the last rank, each followed by a flush, in an allocated and in a created window. */
#include "bench.h"

enum { PUT, GET, FETCH_AND_OP, BURST, BURST_PUTS = 64, MOST_WORDS = 1 << 19, BATCHES = 9 };
static const char *const NAMES[] = {"put", "get", "fetch_and_op", "put_burst"};

static double time_us(int call, uint64_t *data, int words, MPI_Win window) {
    int last = size - 1, rounds = call == BURST ? 20 : repeats(8 * words, 16 << 20, 4, 300);
    double times[BATCHES];
    for (int batch = 0; batch < BATCHES; batch++) {
        double start = MPI_Wtime();
        for (int round = 0; round < rounds; round++) {
            if (call == PUT) MPI_Put(data, words, MPI_UINT64_T, last, 0, words, MPI_UINT64_T, window);
            if (call == GET) MPI_Get(data, words, MPI_UINT64_T, last, 0, words, MPI_UINT64_T, window);
            if (call == FETCH_AND_OP) MPI_Fetch_and_op(data, data + 1, MPI_UINT64_T, last, 0, MPI_SUM, window);
            for (int i = 0; call == BURST && i < BURST_PUTS; i++)
                MPI_Put(data + i, 1, MPI_UINT64_T, last, i, 1, MPI_UINT64_T, window);
            MPI_Win_flush(last, window);
        }
        times[batch] = (MPI_Wtime() - start) * 1e6 / rounds;
    }
    return median(times, BATCHES);
}

static void report(const char *flavour, int call, uint64_t *data, int words, MPI_Win window) {
    printf("%s-%s-%d time_us=%.3f\n", flavour, NAMES[call], 8 * words, time_us(call, data, words, window));
}

/* The last rank computes for 3 ms after each barrier, and rank 0 times its slowest get of the first 2. */
static void measure_busy_target(const char *flavour, uint64_t *data, MPI_Win window) {
    enum { ROUNDS = 101 };
    double longest[ROUNDS] = {0};
    MPI_Win_lock_all(0, window);
    for (int round = 0; round < ROUNDS; round++) {
        MPI_Barrier(MPI_COMM_WORLD);
        for (double start = MPI_Wtime(), now = start; now < start + (rank ? 3e-3 : 2e-3); now = MPI_Wtime()) {
            if (rank != 0) continue;
            MPI_Get(data, 1, MPI_UINT64_T, size - 1, 0, 1, MPI_UINT64_T, window);
            MPI_Win_flush(size - 1, window);
            double took = MPI_Wtime() - now;
            if (took > longest[round]) longest[round] = took;
        }
    }
    MPI_Win_unlock_all(window);
    if (rank == 0) printf("%s-slowest_get_while_computing-8 time_us=%.3f\n", flavour, median(longest, ROUNDS) * 1e6);
}

static void measure(const char *flavour, MPI_Win window) {
    uint64_t *data = allocate(MOST_WORDS);
    if (rank == 0) {
        MPI_Win_lock(MPI_LOCK_SHARED, size - 1, 0, window);
        for (int words = 1; words <= MOST_WORDS; words *= words == 1 ? 512 : 32) {
            fill(data, words, seed(0, words, 0));
            report(flavour, PUT, data, words, window);
            fill(data, words, 0);
            report(flavour, GET, data, words, window);
            check(data, words, seed(0, words, 0));
        }
        report(flavour, FETCH_AND_OP, data, 1, window);
        report(flavour, BURST, data, 1, window);
        MPI_Win_unlock(size - 1, window);
    }
    measure_busy_target(flavour, data, window);
    MPI_Win_free(&window);
}

int main(int argc, char **argv) {
    MPI_Win window;
    void *base;
    begin(&argc, &argv);
    MPI_Win_allocate(8 * MOST_WORDS, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
    measure("allocated", window);
    MPI_Win_create(allocate(MOST_WORDS), 8 * MOST_WORDS, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    measure("created", window);
    return MPI_Finalize();
}
