/* Small collectives whose count is the same in every call, and whose count is new in every call.
 *
 * Both have the same mean. Each row is the median of its batches.
 */
#include "bench.h"

enum { MOST_BYTES = 2000, BATCHES = 15 };
enum Kind { BCAST, ALLREDUCE, ALLGATHER, ALLGATHERV, ALLTOALL, KINDS };
static const char *const NAMES[KINDS] = {"bcast", "allreduce", "allgather", "allgatherv", "alltoall"};

static uint64_t *out, *in;
static int *counts, *offsets;

static void call(enum Kind kind, int bytes) {
    if (kind == BCAST)
        MPI_Bcast(in, bytes, MPI_BYTE, 0, MPI_COMM_WORLD);
    if (kind == ALLREDUCE)
        MPI_Allreduce(out, in, bytes, MPI_UINT8_T, MPI_SUM, MPI_COMM_WORLD);
    if (kind == ALLGATHER)
        MPI_Allgather(out, bytes, MPI_BYTE, in, bytes, MPI_BYTE, MPI_COMM_WORLD);
    if (kind == ALLTOALL)
        MPI_Alltoall(out, bytes, MPI_BYTE, in, bytes, MPI_BYTE, MPI_COMM_WORLD);
    if (kind == ALLGATHERV) {
        for (int other = 0, end = 0; other < size; end += counts[other++])
            counts[other] = bytes + other, offsets[other] = end;
        MPI_Allgatherv(out, counts[rank], MPI_BYTE, in, counts, offsets, MPI_BYTE, MPI_COMM_WORLD);
    }
}

static double batch_us(enum Kind kind, int is_varying) {
    double start = MPI_Wtime();
    for (int i = 0; i < MOST_BYTES; i++)
        call(kind, is_varying ? 1 + i * 769 % MOST_BYTES : MOST_BYTES / 2);
    return slowest(MPI_Wtime() - start) * 1e6 / MOST_BYTES;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    out = allocate(size * (MOST_BYTES + size)), in = allocate(size * (MOST_BYTES + size));
    counts = calloc(size, sizeof *counts), offsets = calloc(size, sizeof *offsets);
    for (enum Kind kind = 0; kind < KINDS; kind++) {
        double same_us[BATCHES], varying_us[BATCHES];
        for (int batch = 0; batch < BATCHES; batch++)
            same_us[batch] = batch_us(kind, 0), varying_us[batch] = batch_us(kind, 1);
        if (rank == 0)
            printf("%s same_us=%.3f varying_us=%.3f\n", NAMES[kind], median(same_us, BATCHES),
                   median(varying_us, BATCHES));
    }
    return MPI_Finalize();
}
