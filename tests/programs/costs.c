/* Calls that must cost about what a plainer way to do the same does. */
#include "check.h"

/* Of all ranks together. */
static double processor_seconds(void) {
    double seconds = (double)clock() / CLOCKS_PER_SEC;
    MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_SUM, WORLD);
    return seconds;
}

static double exchange_seconds(int count, int tags) {
    enum { MOST = 200000 };
    static int out[MOST], in[MOST];
    static MPI_Request requests[2 * MOST];
    double start = processor_seconds();
    for (int i = 0; i < count; i++) {
        in[i] = -1, out[i] = i;
        MPI_Irecv(&in[i], 1, MPI_INT, size - 1 - rank, i % tags, WORLD, &requests[i]);
    }
    for (int i = 0; i < count; i++)
        MPI_Isend(&out[i], 1, MPI_INT, size - 1 - rank, i % tags, WORLD, &requests[count + i]);
    MPI_Waitall(2 * count, requests, MPI_STATUSES_IGNORE);
    CHECK(memcmp(in, out, count * sizeof *in) == 0, "with %d tags", tags);
    return processor_seconds() - start;
}

static void many_tags(void) {
    double plain = exchange_seconds(50000, 1), tagged = exchange_seconds(50000, 50000);
    CHECK(tagged < 15 * plain, "%g s against %g s", tagged, plain);
}

/* The least of three tries, since a rank spins while the other has no core. */
static double seconds_for_each_tagged_message(int count) {
    double least = 1e9;
    for (int try = 0; try < 3; try++) {
        double seconds = exchange_seconds(count, count);
        least = seconds < least ? seconds : least;
    }
    return least / count;
}

/* The two larger counts are far beyond the credit for eager messages. */
static void growing_tags(void) {
    double few = seconds_for_each_tagged_message(5000), many = seconds_for_each_tagged_message(50000),
           most = seconds_for_each_tagged_message(200000);
    CHECK(many < 5 * few && most < 3 * many, "%g, %g and %g s a message", few, many, most);
}

enum { MANY = 30000 };
static int cells[MANY];
static MPI_Request pending[2 * MANY];

/* A message that passes over the receives has them filed by tag. */
static double cancelling_seconds(int is_filed) {
    double start = processor_seconds();
    for (int i = 0; i < MANY; i++)
        MPI_Irecv(&cells[i], 1, MPI_INT, rank, 1 + i, WORLD, &pending[i]);
    if (is_filed)
        MPI_Sendrecv(NULL, 0, MPI_INT, rank, 0, NULL, 0, MPI_INT, rank, 0, WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < MANY; i++)
        MPI_Cancel(&pending[i]);
    MPI_Waitall(MANY, pending, MPI_STATUSES_IGNORE);
    return processor_seconds() - start;
}

static void cancelled_tags(void) {
    double plain = cancelling_seconds(0), filed = cancelling_seconds(1);
    CHECK(filed < 15 * plain, "%g s against %g s", filed, plain);
}

/* The messages stay within the credit, so all are unexpected. */
static double probing_seconds(int unexpected) {
    for (int i = 0; i < unexpected; i++)
        MPI_Send(&i, 1, MPI_INT, rank, i % 100, WORLD);
    double start = processor_seconds();
    for (int i = 0; i < MANY; i++)
        MPI_Iprobe(MPI_ANY_SOURCE, 100, WORLD, &(int){0}, MPI_STATUS_IGNORE);
    double seconds = processor_seconds() - start;
    for (int tag = 99, got; tag >= 0; tag--) {
        for (int i = tag; i < unexpected; i += 100) {
            MPI_Recv(&got, 1, MPI_INT, i % 3 ? rank : MPI_ANY_SOURCE, tag, WORLD, MPI_STATUS_IGNORE);
            CHECK(got == i, "message %d came in place of %d", got, i);
        }
    }
    return seconds;
}

static void unexpected_tags(void) {
    double few = probing_seconds(10), many = probing_seconds(4000);
    CHECK(many < 15 * few, "%g s against %g s", many, few);
}

enum { SIDE = 2000, CELLS = SIDE * SIDE };
static double matrix[CELLS], packed[CELLS], received[2][CELLS];

static MPI_Datatype column_of_new_matrix(void) {
    MPI_Datatype strided, column;
    MPI_Type_vector(SIDE, 1, SIDE, MPI_DOUBLE, &strided);
    MPI_Type_create_resized(strided, 0, sizeof(double), &column);
    MPI_Type_commit(&column);
    for (int i = 0; i < CELLS; i++)
        matrix[i] = i + rank;
    return column;
}

static void transposed_columns(void) {
    MPI_Datatype column = column_of_new_matrix();
    double start = processor_seconds();
    MPI_Pack(matrix, SIDE, column, packed, sizeof packed, &(int){0}, WORLD);
    MPI_Alltoall(packed, CELLS / size, MPI_DOUBLE, received[0], CELLS / size, MPI_DOUBLE, WORLD);
    double plain = processor_seconds() - start;
    MPI_Alltoall(matrix, SIDE / size, column, received[1], CELLS / size, MPI_DOUBLE, WORLD);
    double typed = processor_seconds() - start - plain;
    CHECK(memcmp(received[0], received[1], sizeof packed) == 0, "the results differ");
    CHECK(typed < 5 * plain, "%g s against %g s", typed, plain);
}

static void add_columns(void *in, void *inout, int *count, MPI_Datatype *type) {
    (void)type;
    for (int row = 0; row < CELLS; row += SIDE)
        for (int i = row; i < row + *count; i++)
            ((double *)inout)[i] += ((double *)in)[i];
}

static void reduced_columns(void) {
    MPI_Datatype column = column_of_new_matrix();
    MPI_Op op;
    MPI_Op_create(add_columns, 1, &op);
    struct rusage before, after;
    getrusage(RUSAGE_SELF, &before);
    MPI_Allreduce(MPI_IN_PLACE, matrix, SIDE, column, op, WORLD);
    getrusage(RUSAGE_SELF, &after);
    for (int i = 0; i < CELLS; i++)
        CHECK(matrix[i] == i * size + size * (size - 1) / 2, "cell %d", i);
    long faults = after.ru_minflt - before.ru_minflt, pages = sizeof matrix / getpagesize();
    CHECK(faults < 6 * pages, "%ld page faults for a matrix of %ld pages", faults, pages);
}

/* Shared memory for a communicator would show as a page fault for each. */
static void unused_communicators(void) {
    enum { ROUNDS = 2000 };
    struct rusage before, after;
    for (int round = -ROUNDS; round < ROUNDS; round++) {
        MPI_Comm part;
        if (round == 0)
            getrusage(RUSAGE_THREAD, &before);
        MPI_Comm_split(WORLD, 0, rank, &part);
        MPI_Comm_free(&part);
    }
    getrusage(RUSAGE_THREAD, &after);
    long faults = after.ru_minflt - before.ru_minflt;
    CHECK(faults < ROUNDS / 4, "%ld page faults for %d communicators", faults, ROUNDS);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(many_tags), CASE(growing_tags), CASE(cancelled_tags),
                          CASE(unexpected_tags), CASE(transposed_columns), CASE(reduced_columns),
                          CASE(unused_communicators)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
