/* Buffers of more than 4 GiB, between two ranks. At most two are alive in each. */
#include "check.h"

static const size_t BYTES = ((size_t)4 << 30) + 80000;
static const size_t HALF = BYTES / 2;

/* Any count of bytes that has been cut to 32 bits is caught here. */
static void check_moves(char *buffer) {
    fill(buffer, BYTES, rank);
    MPI_Bcast_c(buffer, BYTES, MPI_BYTE, 1, WORLD);
    CHECK(is_filled(buffer, BYTES, 1), "bcast");

    fill(buffer + rank * HALF, HALF, 2 + rank);
    MPI_Allgather_c(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, buffer, HALF, MPI_BYTE, WORLD);
    CHECK(is_filled(buffer, HALF, 2) && is_filled(buffer + HALF, HALF, 3), "allgather");

    if (rank == 0) {
        fill(buffer, BYTES, 4);
        MPI_Send_c(buffer, BYTES, MPI_BYTE, 1, 0, WORLD);
    } else {
        MPI_Status status;
        MPI_Count count;
        MPI_Recv_c(buffer, BYTES, MPI_BYTE, 0, 0, WORLD, &status);
        MPI_Get_count_c(&status, MPI_BYTE, &count);
        CHECK((size_t)count == BYTES && is_filled(buffer, BYTES, 4), "received %lld bytes", (long long)count);
    }
}

static void check_sums(double *values) {
    size_t count = BYTES / sizeof(double);
    for (size_t i = 0; i < count; i++)
        values[i] = rank ? 0.1 * i : 1.0 / 3;
    MPI_Allreduce_c(MPI_IN_PLACE, values, count, MPI_DOUBLE, MPI_SUM, WORLD);
    for (size_t i = 0; i < count; i++)
        CHECK(values[i] == 1.0 / 3 + 0.1 * i, "allreduce, at %zu", i);

    MPI_Reduce_c(rank ? MPI_IN_PLACE : values, rank ? values : NULL, count, MPI_DOUBLE, MPI_SUM, 1, WORLD);
    for (size_t i = 0; i < count; i++)
        CHECK(values[i] == (1 + rank) * (1.0 / 3 + 0.1 * i), "reduce, at %zu", i);
}

static void check_alltoall(char *input) {
    char *output = guarded(BYTES);
    for (int to = 0; to < 2; to++)
        fill(input + to * HALF, HALF, mix3(0, rank, to));
    MPI_Alltoall_c(input, HALF, MPI_BYTE, output, HALF, MPI_BYTE, WORLD);
    for (int from = 0; from < 2; from++)
        CHECK(is_filled(output + from * HALF, HALF, mix3(0, from, rank)), "alltoall, from %d", from);
    release(output, BYTES);
}

static void everything(void) {
    CHECK(size == 2, "this case is for two ranks");
    char *buffer = guarded(BYTES);
    check_moves(buffer);
    check_sums((double *)buffer);
    check_alltoall(buffer);
    release(buffer, BYTES);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(everything)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
