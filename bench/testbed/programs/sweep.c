/* The six collectives over a range of sizes.  usage: sweep [LARGEST_BYTES=8388608]
 *
 * All ranks enter at one agreed instant, and a call takes until the last rank leaves it. A size
 * is the whole buffer of one rank. Every result is checked. The closing digest covers the bits of
 * ill-conditioned sums, and `off_tree` counts those that differ from the reference of PROMISES.md. */
#include "common.h"

typedef enum { BARRIER, BCAST, REDUCE, ALLREDUCE, ALLGATHER, ALLTOALL, OPERATIONS } Operation;
static const char *const names[] = {"barrier", "bcast", "reduce", "allreduce", "allgather", "alltoall"};

static uint64_t *in, *out;

/* A double of noise, so far from overflow and with so many low bits clear that sums of its multiples are
 * exact in any order. */
static double addend(uint64_t round, size_t i) {
    uint64_t room = ~0ull >> __builtin_clzll(size * (size + 1ull) / 2);
    union {
        uint64_t bits;
        double value;
    } word = {(mix(round, i) & ~room & ~(1ull << 58)) | 1ull << 52};
    return word.value;
}

static void prepare(Operation op, size_t count, uint64_t round, int root) {
    if (op == BCAST)
        fill(out, count, block_key(round, rank, root));
    if (op == ALLGATHER)
        fill(in, count, block_key(round, rank, 0));
    if (op == ALLTOALL)
        for (int to = 0; to < size; to++)
            fill(in + to * count, count, block_key(round, rank, to));
    if (op == REDUCE || op == ALLREDUCE)
        for (size_t i = 0; i < count; i++)
            ((double *)in)[i] = (rank + 1.0) * addend(round, i);
}

static void call(Operation op, int count, int root) {
    MPI_Comm world = MPI_COMM_WORLD;
    if (op == BARRIER)
        MPI_Barrier(world);
    if (op == BCAST)
        MPI_Bcast(out, count, MPI_UINT64_T, root, world);
    if (op == REDUCE)
        MPI_Reduce(in, out, count, MPI_DOUBLE, MPI_SUM, root, world);
    if (op == ALLREDUCE)
        MPI_Allreduce(in, out, count, MPI_DOUBLE, MPI_SUM, world);
    if (op == ALLGATHER)
        MPI_Allgather(in, count, MPI_UINT64_T, out, count, MPI_UINT64_T, world);
    if (op == ALLTOALL)
        MPI_Alltoall(in, count, MPI_UINT64_T, out, count, MPI_UINT64_T, world);
}

static void check(Operation op, size_t count, uint64_t round, int root) {
    if (op == BCAST)
        wrong += differs(out, count, block_key(round, root, root));
    if (op == ALLGATHER || op == ALLTOALL)
        for (int from = 0; from < size; from++)
            wrong += differs(out + from * count, count, block_key(round, from, op == ALLTOALL ? rank : 0));
    if (op == ALLREDUCE || (op == REDUCE && rank == root))
        for (size_t i = 0; i < count; i++)
            wrong += ((double *)out)[i] != size * (size + 1.0) / 2 * addend(round, i);
}

static void measure(Operation op, size_t bytes) {
    static uint64_t round;
    size_t count = bytes / 8 / (op == ALLGATHER || op == ALLTOALL ? size : 1);
    int calls = bytes <= 65536 ? 120 : 12, warm = calls / 4;
    double times[120];
    for (int i = 0; i < calls; i++, round++) {
        int root = mix(2, i % 3) % size;
        prepare(op, count ? count : 1, round, root);
        MPI_Barrier(MPI_COMM_WORLD);
        double instant = now() + 0.002;
        take_slowest(&instant, 1);
        while (now() < instant) {
        }
        call(op, count ? count : 1, root);
        times[i] = now() - instant;
        check(op, count ? count : 1, round, root);
    }
    take_slowest(times, calls);
    if (rank == 0)
        printf("%s/%zu us=%.1f\n", names[op], bytes, quantile(times + warm, calls - warm, 0.5) * 1e6);
}

/* The reference sum of element i over the ranks from `lo` up to `hi`. */
static double tree(size_t i, int lo, int hi) {
    if (hi - lo == 1)
        return (int64_t)mix(lo, i) / (double)(1ull << mix(i, lo) % 60);
    int half = 1;
    while (2 * half < hi - lo)
        half *= 2;
    return tree(i, lo, lo + half) + tree(i, lo + half, hi);
}

static uint64_t digest_of_sums(size_t count, long *off_tree) {
    uint64_t digest = 0;
    for (size_t i = 0; i < count; i++)
        ((double *)in)[i] = tree(i, rank, rank + 1);
    MPI_Allreduce(in, out, count, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    for (size_t i = rank; i < count; i += size)
        *off_tree += ((double *)out)[i] != tree(i, 0, size);
    for (size_t i = 0; i < count; i++)
        digest = mix(digest, out[i]);
    return digest;
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    size_t largest = argc > 1 ? atol(argv[1]) : 8 << 20, room = largest + (1 << 20) + 8 * size;
    in = malloc(room), out = malloc(room);
    measure(BARRIER, 0);
    for (Operation op = BCAST; op < OPERATIONS; op++)
        for (size_t bytes = 8; bytes <= largest; bytes *= 32)
            measure(op, bytes);
    long off_tree = 0;
    uint64_t digest = digest_of_sums(64, &off_tree);
    digest = mix(digest, digest_of_sums(1 << 17, &off_tree));
    MPI_Allreduce(MPI_IN_PLACE, &off_tree, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0)
        printf("sums digest=x%016lx off_tree=%ld\n", digest, off_tree);
    return finish();
}
