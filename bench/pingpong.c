/* Latency and bandwidth between rank 0 and a rank on its node ("near"), and one on another ("far").
 *
 * latency_us is half a round trip. stream_us is the time for each message when a window of them is under way.
 * Every message of a batch has its own buffer, so that filling and checking stay outside the timing.
 */
#include "bench.h"
#include <string.h>

enum { BATCH_BYTES = 8 << 20, LONGEST_BATCH = 64, LONGEST_BYTES = 4 << 20 };
static const size_t SIZES[] = {8, 256, 4 << 10, 32 << 10, 256 << 10, 1 << 20, LONGEST_BYTES};

static uint64_t *out, *in;

/* Exchanges `count` messages of `words` each with `peer`. Rank 0 leads. */
typedef void Pattern(int peer, int count, int words);

static void pingpong(int peer, int count, int words) {
    for (int i = 0; i < count; i++) {
        if (rank == 0)
            MPI_Send(out + i * words, words, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD);
        MPI_Recv(in + i * words, words, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank != 0)
            MPI_Send(out + i * words, words, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD);
    }
}

static void meet(int peer) {
    MPI_Sendrecv(NULL, 0, MPI_BYTE, peer, 1, NULL, 0, MPI_BYTE, peer, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

static void stream(int peer, int count, int words) {
    MPI_Request requests[LONGEST_BATCH];
    MPI_Status statuses[LONGEST_BATCH];
    for (int i = 0; i < count; i++)
        if (rank == 0)
            MPI_Isend(out + i * words, words, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &requests[i]);
        else
            MPI_Irecv(in + i * words, words, MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &requests[i]);
    MPI_Waitall(count, requests, statuses);
    meet(peer);
}

/* The mean time for one message of a batch. The first batch warms up. */
static double measure_us(Pattern *pattern, int peer, size_t bytes) {
    int words = bytes / 8, count = repeats(bytes, BATCH_BYTES, 1, LONGEST_BATCH);
    int batches = repeats(bytes * count, 3 * BATCH_BYTES, 3, 16);
    int part = words + (pattern == stream);
    double seconds = 0;
    for (int batch = 0; batch <= batches; batch++) {
        fill(out, count * words, seed(rank, batch, part));
        meet(peer);
        double start = MPI_Wtime();
        pattern(peer, count, words);
        seconds += batch ? MPI_Wtime() - start : 0;
        if (pattern == pingpong || rank != 0)
            check(in, count * words, seed(peer, batch, part));
    }
    return seconds * 1e6 / batches / count;
}

static void sweep(const char *name, int partner) {
    if (partner < size && (rank == 0 || rank == partner))
        for (size_t i = 0; i < sizeof SIZES / sizeof *SIZES; i++) {
            double latency_us = measure_us(pingpong, partner - rank, SIZES[i]) / 2;
            double stream_us = measure_us(stream, partner - rank, SIZES[i]);
            if (rank == 0)
                printf("%s-%zu latency_us=%.3f stream_us=%.3f\n", name, SIZES[i], latency_us, stream_us);
        }
    MPI_Barrier(MPI_COMM_WORLD);
}

static int shares_node_with_rank_0(void) {
    char mine[MPI_MAX_PROCESSOR_NAME] = {0}, first[MPI_MAX_PROCESSOR_NAME];
    int length;
    MPI_Get_processor_name(mine, &length);
    memcpy(first, mine, sizeof first);
    MPI_Bcast(first, sizeof first, MPI_CHAR, 0, MPI_COMM_WORLD);
    return strcmp(first, mine) == 0;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    out = allocate(BATCH_BYTES / 8), in = allocate(BATCH_BYTES / 8);

    int is_near = shares_node_with_rank_0();
    int partners[2] = {rank != 0 && is_near ? rank : size, is_near ? size : rank};
    MPI_Allreduce(MPI_IN_PLACE, partners, 2, MPI_INT, MPI_MIN, MPI_COMM_WORLD);

    sweep("near", partners[0]);
    sweep("far", partners[1]);
    free(out), free(in);
    return MPI_Finalize();
}
