/* Gather, scatter, allgatherv, reduce-scatter and scan on doubles, for blocks of 8 bytes to 1 MiB.
 *
 * A block is what one rank gives or gets. In the allgatherv they vary from nothing to twice that. The terms
 * are small integers, so that every library's order gives the same sums. A barrier follows each call and is
 * timed with it, since other libraries let a sender leave early.
 */
#include "bench.h"

#define WORLD MPI_COMM_WORLD

static double *input, *output;
static int *counts, *places;

/* Each makes its call and says whether its last element is right. */
static int gather(int count) {
    MPI_Gather(input, count, MPI_DOUBLE, output, count, MPI_DOUBLE, 0, WORLD);
    return rank > 0 || output[size * count - 1] == size;
}

static int scatter(int count) {
    MPI_Scatter(input, count, MPI_DOUBLE, output, count, MPI_DOUBLE, 0, WORLD);
    return output[count - 1] == 1;
}

static int allgatherv(int count) {
    int all = 0;
    for (int from = 0; from < size; all += counts[from++]) {
        counts[from] = (size - from) % 3 * count;
        places[from] = all;
    }
    MPI_Allgatherv(input, counts[rank], MPI_DOUBLE, output, counts, places, MPI_DOUBLE, WORLD);
    return output[all - 1] == size;
}

static int reduce_scatter(int count) {
    MPI_Reduce_scatter_block(input, output, count, MPI_DOUBLE, MPI_SUM, WORLD);
    return output[count - 1] == size * (size + 1) / 2;
}

static int scan(int count) {
    MPI_Scan(input, output, count, MPI_DOUBLE, MPI_SUM, WORLD);
    return output[count - 1] == (rank + 1) * (rank + 2) / 2;
}

static void measure(const char *name, int (*call)(int), int count) {
    int calls = repeats(count * sizeof(double), 200000, 2, 100);
    double start = 0;
    for (int each = -1 - calls / 4; each < calls; each++) {
        start = each == 0 ? MPI_Wtime() : start;
        require(call(count), "the result is wrong");
        MPI_Barrier(WORLD);
    }
    double seconds = slowest(MPI_Wtime() - start);
    if (rank == 0)
        printf("%s-%zu mean_us=%.0f\n", name, count * sizeof(double), seconds * 1e6 / calls);
}

int main(int argc, char **argv) {
    static const int COUNTS[] = {1, 256, 4096, 1 << 17};
    begin(&argc, &argv);
    size_t most = (size_t)(size + 1) << 17;
    input = (double *)allocate(most), output = (double *)allocate(most);
    counts = (int *)allocate(size), places = (int *)allocate(size);
    for (size_t i = 0; i < most; i++)
        input[i] = rank + 1;
    for (int warming = 0; warming < 2000; warming++)
        MPI_Barrier(WORLD);
    for (int each = 0; each < 4; each++) {
        measure("gather", gather, COUNTS[each]);
        measure("scatter", scatter, COUNTS[each]);
        measure("allgatherv", allgatherv, COUNTS[each]);
        measure("reduce-scatter", reduce_scatter, COUNTS[each]);
        measure("scan", scan, COUNTS[each]);
    }
    return MPI_Finalize();
}
