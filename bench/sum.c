/* An allreduce of one double with MPI_SUM, for which Shoal must keep its fixed order. Try uneven cyclic layouts.
 *
 * The terms are small integers, so that every library's order gives the same, exact sum.
 */
#include "bench.h"

enum { BATCH = 200 };
static const double SECONDS = 2;

static double batch_seconds(void) {
    static long call;
    double start = MPI_Wtime();
    for (int i = 0; i < BATCH; i++, call++) {
        double term = rank + call, sum = -1;
        MPI_Allreduce(&term, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        require(sum == (double)size * call + size * (size - 1.0) / 2, "the sum is wrong");
    }
    return slowest(MPI_Wtime() - start);
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    batch_seconds(); /* to warm up */
    double seconds = 0;
    long calls = 0;
    for (; seconds < SECONDS; calls += BATCH)
        seconds += batch_seconds();
    if (rank == 0)
        printf("sum-8 mean_us=%.3f\n", seconds * 1e6 / calls);
    return MPI_Finalize();
}
