/* Gather, scatter, allgatherv, the reduce-scatters and the scans, on doubles whose sums show their order. */
#include "check.h"

enum { BLOCKING, NONBLOCKING, LARGE, FORMS };

/* One call. All ranks draw the same, but for `in_place`. */
typedef struct {
    uint64_t seed;
    int form, root, count;
    bool in_place;
} Trial;

/* Makes a call in the trial's form. The arguments are alike in all three. */
#define CALL(trial, Name, Iname, ...)                  \
    do {                                               \
        MPI_Request request = MPI_REQUEST_NULL;        \
        if (trial.form == BLOCKING)                    \
            MPI_##Name(__VA_ARGS__, WORLD);            \
        else if (trial.form == LARGE)                  \
            MPI_##Name##_c(__VA_ARGS__, WORLD);        \
        else                                           \
            MPI_##Iname(__VA_ARGS__, WORLD, &request); \
        MPI_Wait(&request, MPI_STATUS_IGNORE);         \
    } while (0)

static double value(Trial trial, int from, size_t index) {
    return awkward_double(mix3(trial.seed, from, index));
}

static double tree(Trial trial, int first, int ranks, size_t index) {
    if (ranks == 1)
        return value(trial, first, index);
    int left = left_ranks(ranks);
    return tree(trial, first, left, index) + tree(trial, first + left, ranks - left, index);
}

static double *doubles(size_t count) {
    return (double *)guarded(count * sizeof(double));
}

static double *given(Trial trial, double *buffer, size_t count) {
    for (size_t index = 0; index < count; index++)
        buffer[index] = value(trial, rank, index);
    return buffer;
}

/* The buffer must hold the sum of some ranks' inputs, from `offset` on. */
static void expect(Trial trial, const double *buffer, size_t count, int first, int ranks, size_t offset) {
    for (size_t index = 0; index < count; index++)
        CHECK(buffer[index] == tree(trial, first, ranks, offset + index), "element %zu of %zu in trial %llu",
              index, count, (unsigned long long)trial.seed);
}

static void gather(Trial trial) {
    size_t count = trial.count, all = rank == trial.root ? count * size : 0;
    double *input = given(trial, doubles(count), count), *output = doubles(all);
    bool in_place = trial.in_place && rank == trial.root;
    if (in_place)
        given(trial, output + rank * count, count);
    CALL(trial, Gather, Igather, in_place ? MPI_IN_PLACE : input, count, MPI_DOUBLE, all ? output : NULL,
         count, rank == trial.root ? MPI_DOUBLE : MPI_DATATYPE_NULL, trial.root);
    for (int from = 0; all && from < size; from++)
        expect(trial, output + from * count, count, from, 1, 0);
    release(input, count * sizeof *input);
    release(output, all * sizeof *output);
}

static void scatter(Trial trial) {
    size_t count = trial.count, all = rank == trial.root ? count * size : 0;
    double *input = given(trial, doubles(all), all), *output = doubles(count);
    bool in_place = trial.in_place && rank == trial.root;
    CALL(trial, Scatter, Iscatter, all ? input : NULL, count,
         rank == trial.root ? MPI_DOUBLE : MPI_DATATYPE_NULL, in_place ? MPI_IN_PLACE : output, count,
         MPI_DOUBLE, trial.root);
    expect(trial, in_place ? input + rank * count : output, count, trial.root, 1, rank * count);
    release(input, all * sizeof *input);
    release(output, count * sizeof *output);
}

/* A third of the counts are zero, and the root's is large. */
static int count_of(Trial trial, int member) {
    uint64_t dice = mix3(trial.seed, member, -1);
    return member == trial.root ? 3 * trial.count : dice % 3 == 0 ? 0 : dice / 3 % (trial.count + 1);
}

/* The blocks lie in reverse, with a gap after each. */
static void allgatherv(Trial trial) {
    int counts[size], places[size], all = 0;
    MPI_Count wide_counts[size];
    MPI_Aint wide_places[size];
    for (int from = size - 1; from >= 0; all += counts[from--] + 1) {
        wide_counts[from] = counts[from] = count_of(trial, from);
        wide_places[from] = places[from] = all;
    }
    double *input = given(trial, doubles(counts[rank]), counts[rank]), *output = doubles(all);
    memset(output, 0, all * sizeof *output);
    if (trial.in_place)
        given(trial, output + places[rank], counts[rank]);
    void *sent = trial.in_place ? MPI_IN_PLACE : input;
    MPI_Request request = MPI_REQUEST_NULL;
    if (trial.form == LARGE)
        MPI_Allgatherv_c(sent, counts[rank], MPI_DOUBLE, output, wide_counts, wide_places, MPI_DOUBLE, WORLD);
    else
        MPI_Iallgatherv(sent, counts[rank], MPI_DOUBLE, output, counts, places, MPI_DOUBLE, WORLD, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int from = 0; from < size; from++) {
        expect(trial, output + places[from], counts[from], from, 1, 0);
        CHECK(output[places[from] + counts[from]] == 0, "the gap after block %d", from);
    }
    release(input, counts[rank] * sizeof *input);
    release(output, all * sizeof *output);
}

static void reduce_scatter(Trial trial, bool is_even) {
    int counts[size], all = 0, offset = 0;
    for (int to = 0; to < size; all += counts[to++]) {
        counts[to] = is_even ? trial.count : count_of(trial, to);
        offset = to == rank ? all : offset;
    }
    size_t own = counts[rank];
    double *input = given(trial, doubles(all), all), *apart = doubles(own);
    double *sent = trial.in_place ? MPI_IN_PLACE : input, *output = trial.in_place ? input : apart;
    if (is_even)
        CALL(trial, Reduce_scatter_block, Ireduce_scatter_block, sent, output, own, MPI_DOUBLE, MPI_SUM);
    else
        MPI_Reduce_scatter(sent, output, counts, MPI_DOUBLE, MPI_SUM, WORLD);
    expect(trial, output, own, 0, size, offset);
    expect(trial, input + own, all - own, rank, 1, own);
    release(input, all * sizeof *input);
    release(apart, own * sizeof *apart);
}

static void scan(Trial trial, bool is_exclusive) {
    size_t count = trial.count;
    double *input = given(trial, doubles(count), count), *apart = doubles(count);
    double *sent = trial.in_place ? MPI_IN_PLACE : input, *output = trial.in_place ? input : apart;
    if (is_exclusive)
        CALL(trial, Exscan, Iexscan, sent, rank > 0 || trial.in_place ? output : NULL, count, MPI_DOUBLE,
             MPI_SUM);
    else
        CALL(trial, Scan, Iscan, sent, output, count, MPI_DOUBLE, MPI_SUM);
    if (is_exclusive && rank == 0)
        expect(trial, input, count, 0, 1, 0);
    else
        expect(trial, output, count, 0, rank + !is_exclusive, 0);
    release(input, count * sizeof *input);
    release(apart, count * sizeof *apart);
}

static void all_forms(void) {
    const int counts[] = {0, 1, 3, 200, 40000 / size + 1};
    for (uint64_t seed = 0; seed < FORMS * LENGTH(counts); seed++) {
        Trial trial = {seed, seed % FORMS, mix(seed, 1) % size, counts[seed / FORMS],
                       mix3(seed, rank, 2) % 2};
        gather(trial);
        scatter(trial);
        allgatherv(trial);
        for (int variant = 0; variant < 2; variant++) {
            reduce_scatter(trial, variant);
            scan(trial, variant);
        }
    }
}

/* The last rank's call differs from the others' in the way that the argument picks. */
static void mismatch(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    bool is_odd = rank == size - 1;
    int counts[size], places[size], input[2 * size], output[2 * size], error;
    for (int each = 0; each < size; each++) {
        counts[each] = 1;
        places[each] = 2 * each;
        input[2 * each] = input[2 * each + 1] = 0;
    }
    counts[0] += is_odd, counts[1] -= is_odd;
    if (argument == 0)
        error = MPI_Allgatherv(input, counts[rank], MPI_INT, output, counts, places, MPI_INT, WORLD);
    else if (argument == 1)
        error = MPI_Reduce_scatter(input, output, counts, MPI_INT, MPI_SUM, WORLD);
    else if (argument == 2)
        error = (is_odd ? MPI_Exscan : MPI_Scan)(input, output, 1, MPI_INT, MPI_SUM, WORLD);
    else if (argument == 3)
        error = MPI_Gather(input, 1 + is_odd, MPI_INT, output, 1, MPI_INT, 0, WORLD);
    else
        error = MPI_Scatter(input, 1, MPI_INT, output, 1, MPI_INT, is_odd, WORLD);
    CHECK(error != MPI_SUCCESS, "mismatch %lld went unnoticed", argument);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(all_forms), CASE(mismatch)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
