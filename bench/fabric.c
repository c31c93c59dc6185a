/* On two ranks: half a round trip, and each message of a stream. On more: a step's allreduce, and transposes.
 * usage: fabric [BYTES REPEATS]; with arguments it times only that round trip.
 * Each line is a name, a size and the median of seven batches in microseconds. Each batch has new data, which is checked after it.
 * A `fresh` message is the one that has just come, so no cache of its receiver's holds it yet. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { ROOM_BYTES = 32 << 20, WINDOW = 32, BATCHES = 7 };

static int rank, size, batch;
static char *out, *in;

/* Words that no compression shortens. */
static uint64_t word(int from, size_t index) {
    uint64_t value = (index + 1) * 0x9e3779b97f4a7c15 + (uint64_t)(batch * size + from) * 0xd6e8feb86659fd93;
    return (value ^ value >> 29) * 0xbf58476d1ce4e5b9;
}

static void require(int is_right) {
    if (!is_right)
        fprintf(stderr, "rank %d has wrong data\n", rank), MPI_Abort(MPI_COMM_WORLD, 1);
}

/* `data` must be what `from` has at `offset`. */
static void check(const char *data, size_t bytes, int from, size_t offset) {
    for (size_t index = 0; index < bytes / 8; index++)
        require(((const uint64_t *)data)[index] == word(from, offset / 8 + index));
}

static double round_trips(int bytes, int repeats, char *to) {
    double start = MPI_Wtime();
    for (int turn = 0; turn < repeats; turn++) {
        if (rank == 0)
            MPI_Send(out, bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
        MPI_Recv(to, bytes, MPI_BYTE, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 1)
            MPI_Send(out, bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    }
    double time = (MPI_Wtime() - start) / repeats / 2;
    check(to, bytes, to == out ? 0 : 1 - rank, 0);
    return time;
}

static double hop(int bytes, int repeats) {
    return round_trips(bytes, repeats, in);
}

static double fresh(int bytes, int repeats) {
    return round_trips(bytes, repeats, out);
}

static double stream(int bytes, int repeats) {
    MPI_Request requests[WINDOW];
    double start = MPI_Wtime();
    for (int turn = 0; turn < repeats; turn++) {
        for (size_t it = 0; it < WINDOW; it++)
            if (rank == 0)
                MPI_Isend(out + it * bytes, bytes, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[it]);
            else
                MPI_Irecv(in + it * bytes, bytes, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[it]);
        MPI_Status statuses[WINDOW];
        MPI_Waitall(WINDOW, requests, statuses);
        MPI_Sendrecv(NULL, 0, MPI_BYTE, 1 - rank, 1, NULL, 0, MPI_BYTE, 1 - rank, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    double time = (MPI_Wtime() - start) / repeats / WINDOW;
    if (rank == 1)
        check(in, (size_t)WINDOW * bytes, 0, 0);
    return time;
}

static double allreduce(int bytes, int repeats) {
    double start = MPI_Wtime(), least;
    for (int turn = 0; turn < repeats; turn++) {
        double value = turn + (rank + turn) % size;
        MPI_Allreduce(&value, &least, bytes / sizeof value, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
        require(least == turn);
    }
    return (MPI_Wtime() - start) / repeats;
}

static double transpose(int bytes, int repeats) {
    double start = MPI_Wtime();
    for (int turn = 0; turn < repeats; turn++)
        MPI_Alltoall(out, bytes, MPI_BYTE, in, bytes, MPI_BYTE, MPI_COMM_WORLD);
    double time = (MPI_Wtime() - start) / repeats;
    for (int from = 0; from < size; from++)
        check(in + (size_t)from * bytes, bytes, from, (size_t)rank * bytes);
    return time;
}

static int ascending(const void *left, const void *right) {
    return (*(const double *)left > *(const double *)right) - (*(const double *)left < *(const double *)right);
}

static void show(const char *name, double (*work)(int, int), int bytes, int repeats) {
    double times[BATCHES];
    for (int it = 0; it < BATCHES; it++, batch++) {
        for (size_t index = 0; index < (size_t)bytes * (work == stream ? WINDOW : size) / 8; index++)
            ((uint64_t *)out)[index] = word(rank, index);
        MPI_Barrier(MPI_COMM_WORLD);
        times[it] = work(bytes, repeats);
    }
    qsort(times, BATCHES, sizeof *times, ascending);
    if (rank == 0)
        printf("%s %d %.2f\n", name, bytes, times[BATCHES / 2] * 1e6);
}

#define SHOW(work, bytes, repeats) show(#work, work, bytes, repeats)

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    out = memset(aligned_alloc(4096, ROOM_BYTES), 1, ROOM_BYTES);
    in = memset(aligned_alloc(4096, ROOM_BYTES), 1, ROOM_BYTES);
    if (size == 2 && argc == 3 && atoi(argv[1]) > 0 && atoi(argv[1]) <= ROOM_BYTES / 2 && atoi(argv[2]) > 0) {
        SHOW(hop, atoi(argv[1]), atoi(argv[2]));
    } else if (size == 2) {
        const int sizes[] = {8, 1 << 10, 4 << 10, 16 << 10, 64 << 10, 1 << 20};
        for (size_t it = 0; it < sizeof sizes / sizeof *sizes; it++)
            SHOW(hop, sizes[it], sizes[it] < 64 << 10 ? 2000 : 100);
        SHOW(fresh, 4 << 10, 2000), SHOW(fresh, 64 << 10, 100), SHOW(fresh, 1 << 20, 100);
        SHOW(stream, 8, 300), SHOW(stream, 1 << 20, 3);
    } else {
        SHOW(allreduce, 8, 2000), SHOW(transpose, 1536, 50), SHOW(transpose, ROOM_BYTES / size / 8 * 8, 2);
    }
    MPI_Finalize();
}
