/* MPIX_Exact_sum beside a plain loop with its allreduce, in turn, on terms whose exponents have several spreads. Only Shoal has it. */
#include "bench.h"
#include <math.h>

enum { MOST_TERMS = 10000000, ROUNDS = 15 };
static const int COUNTS[] = {100, 100000, MOST_TERMS}, SPREADS[] = {10, 100, 1000};

static double plain_sum(const double *terms, int count) {
    double sum = 0;
    for (int index = 0; index < count; index++)
        sum += terms[index];
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    return sum;
}

static double exact_sum(const double *terms, int count) {
    double sum;
    MPIX_Exact_sum(terms, count, MPI_DOUBLE, &sum, MPI_COMM_WORLD);
    require(sum == 0, "the terms do not cancel");
    return sum;
}

static double seconds_of(double (*sum)(const double *, int), const double *terms, int count) {
    int calls = 1 + 1000000 / (count + 1000);
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (int call = 0; call < calls; call++)
        sum(terms, count);
    return slowest(MPI_Wtime() - start) / calls;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    double *terms = malloc(MOST_TERMS * sizeof *terms);
    srand48(rank);
    for (int size_index = 0; size_index < 3; size_index++)
        for (int spread_index = 0; spread_index < 3; spread_index++) {
            int count = COUNTS[size_index], spread = SPREADS[spread_index];
            for (int index = 0; index < count / 2; index++)
                terms[index] = -(terms[count - 1 - index] = ldexp(1 + drand48(), lrand48() % spread - spread / 2));
            double plain = INFINITY, exact = INFINITY;
            for (int round = 0; round < ROUNDS; round++) {
                plain = fmin(plain, seconds_of(plain_sum, terms, count));
                exact = fmin(exact, seconds_of(exact_sum, terms, count));
            }
            if (rank == 0)
                printf("%8d terms within 2^%-4d plain %9.2f us, exact %9.2f us\n", count, spread, 1e6 * plain, 1e6 * exact);
        }
    return MPI_Finalize();
}
