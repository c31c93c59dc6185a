/* MPI_MINLOC and MPI_MAXLOC, on records whose padding is the program's own data. */
#include "check.h"

typedef enum { ALLREDUCE, IN_PLACE, REDUCE, SCAN, SCATTER, LOCAL, CALLS } Call;

static int value_of(int owner, int element) { return mix3(1, owner, element) % 7; }

/* The rank among the first `ranks` whose value wins. */
static int winner(MPI_Op op, int ranks, int element) {
    int best = 0, sign = op == MPI_MINLOC ? 1 : -1;
    for (int owner = 1; owner < ranks; owner++)
        if (sign * value_of(owner, element) < sign * value_of(best, element))
            best = owner;
    return best;
}

/* Every byte of the result is foretold: the pairs' own by the winner, and the others by what was there before. */
#define TRIAL(T, type)                                                                                  \
    do {                                                                                                \
        typedef struct { T value; int index; } Pair;                                                    \
        int inputs = call == SCATTER ? size * count : count, first = call == SCATTER ? rank * count : 0; \
        size_t bytes = count * sizeof(Pair);                                                            \
        Pair *in = (Pair *)guarded(inputs * sizeof(Pair)), *out = (Pair *)guarded(bytes);               \
        Pair *expected = malloc(bytes);                                                                 \
        for (int at = 0; at < inputs; at++)                                                             \
            in[at].value = value_of(call == LOCAL ? 0 : rank, at), in[at].index = call == LOCAL ? 0 : rank; \
        for (int at = 0; at < count && (call == IN_PLACE || call == LOCAL); at++)                       \
            out[at].value = value_of(call == LOCAL ? 1 : rank, at), out[at].index = call == LOCAL ? 1 : rank; \
        memcpy(expected, out, bytes);                                                                   \
        reduce(call, in, out, count, type, op);                                                         \
        for (int at = 0; at < count && (call != REDUCE || rank == size - 1); at++) {                    \
            int best = winner(op, call == SCAN ? rank + 1 : call == LOCAL ? 2 : size, first + at);      \
            CHECK(out[at].value == value_of(best, first + at) && out[at].index == best,                 \
                  #type ", call %d, pair %d of %d", call, at, count);                                   \
            memcpy(&expected[at].value, &out[at].value, sizeof(T));                                     \
            expected[at].index = best;                                                                  \
        }                                                                                               \
        CHECK(memcmp(out, expected, bytes) == 0, #type ", call %d, %d pairs: padding was written", call, count); \
        release(in, inputs * sizeof(Pair));                                                             \
        release(out, bytes);                                                                            \
        free(expected);                                                                                 \
    } while (0)

static void reduce(Call call, const void *in, void *out, int count, MPI_Datatype type, MPI_Op op) {
    if (call == ALLREDUCE || call == IN_PLACE)
        MPI_Allreduce(call == IN_PLACE ? MPI_IN_PLACE : in, out, count, type, op, WORLD);
    if (call == REDUCE)
        MPI_Reduce(in, out, count, type, op, size - 1, WORLD);
    if (call == SCAN)
        MPI_Scan(in, out, count, type, op, WORLD);
    if (call == SCATTER)
        MPI_Reduce_scatter_block(in, out, count, type, op, WORLD);
    if (call == LOCAL)
        MPI_Reduce_local(in, out, count, type, op);
}

static void padding_is_kept(void) {
    static const int counts[] = {1, 5, 333, 50021};
    for (size_t length = 0; length < LENGTH(counts); length++)
        for (Call call = 0; call < CALLS; call++) {
            int count = counts[length];
            MPI_Op op = (length + call) % 2 ? MPI_MINLOC : MPI_MAXLOC;
            TRIAL(short, MPI_SHORT_INT);
            TRIAL(long, MPI_LONG_INT);
            TRIAL(double, MPI_DOUBLE_INT);
#ifdef __x86_64__
            TRIAL(long double, MPI_LONG_DOUBLE_INT);
#endif
        }
}

int main(int argc, char **argv) {
    static const Case cases[] = {CASE(padding_is_kept)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
