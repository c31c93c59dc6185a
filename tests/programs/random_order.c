/* Collectives in a random order, so that those which lease staging memory follow and precede those which do not. */
#include "check.h"

enum { CALLS = 600, MOST = 8192, MOST_RANKS = 64 };

static long in[MOST], out[MOST];

static void sum(int call, int count, int kind) {
    MPI_Request request = MPI_REQUEST_NULL;
    for (int i = 0; i < count; i++)
        in[i] = call + i + rank;
    if (kind == 0)
        MPI_Scan(in, out, count, MPI_LONG, MPI_SUM, WORLD);
    else if (kind == 1)
        MPI_Allreduce(in, out, count, MPI_LONG, MPI_SUM, WORLD);
    else
        MPI_Iallreduce(in, out, count, MPI_LONG, MPI_SUM, WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    long terms = kind == 0 ? rank + 1 : size;
    for (int i = 0; i < count; i++)
        CHECK(out[i] == terms * (call + i) + terms * (terms - 1) / 2, "call %d, element %d", call, i);
}

static void exchange(int call, int count) {
    int counts[MOST_RANKS], starts[MOST_RANKS], each = count / size ? count / size : 1;
    for (int peer = 0; peer < size; peer++)
        counts[peer] = each, starts[peer] = peer * each;
    for (int i = 0; i < size * each; i++)
        in[i] = call + rank * size + i / each;
    MPI_Alltoallv(in, counts, starts, MPI_LONG, out, counts, starts, MPI_LONG, WORLD);
    for (int i = 0; i < size * each; i++)
        CHECK(out[i] == call + i / each * size + rank, "call %d, element %d", call, i);
}

static void mixed(void) {
    const int counts[] = {1, 1, 700, 3757, MOST};
    unsigned seed = 1;
    CHECK(size <= MOST_RANKS, "too many ranks");
    for (int call = 0; call < CALLS; call++) {
        int kind = rand_r(&seed) % 4, count = counts[rand_r(&seed) % 5];
        if (kind == 3)
            exchange(call, count);
        else
            sum(call, count, kind);
    }
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(mixed)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
