/* A halo exchange with four neighbours on a periodic grid that is as square as the number of ranks allows.
 *
 * Every exchange of a batch has its own buffers, so that filling and checking stay outside the timing.
 */
#include "bench.h"

/* Opposite directions differ in their lowest bit. */
enum { WEST, EAST, NORTH, SOUTH, DIRECTIONS };
enum { SIDE_BYTES = 1 << 20, LONGEST_BATCH = 64 };
static const size_t SIZES[] = {8, 256, 1 << 10, 4 << 10, 16 << 10, 32 << 10, 64 << 10, 100 << 10, 256 << 10, SIDE_BYTES};

static int neighbours[DIRECTIONS];
static uint64_t *out[DIRECTIONS], *in[DIRECTIONS];

static void find_neighbours(void) {
    int width = 1;
    for (int divisor = 2; divisor * divisor <= size; divisor++)
        width = size % divisor ? width : divisor;
    int row_start = rank - rank % width;
    neighbours[WEST] = row_start + (rank + width - 1) % width;
    neighbours[EAST] = row_start + (rank + 1) % width;
    neighbours[NORTH] = (rank + size - width) % size;
    neighbours[SOUTH] = (rank + width) % size;
}

/* The tag is the direction of travel, since one rank may be the neighbour on two sides. */
static void exchange(int offset, int words) {
    MPI_Request requests[2 * DIRECTIONS], *next = requests;
    MPI_Status statuses[2 * DIRECTIONS];
    for (int side = 0; side < DIRECTIONS; side++)
        MPI_Irecv(in[side] + offset, words, MPI_UINT64_T, neighbours[side], side ^ 1, MPI_COMM_WORLD, next++);
    for (int side = 0; side < DIRECTIONS; side++)
        MPI_Isend(out[side] + offset, words, MPI_UINT64_T, neighbours[side], side, MPI_COMM_WORLD, next++);
    MPI_Waitall(2 * DIRECTIONS, requests, statuses);
}

static double batch_seconds(int count, int words) {
    static int round;
    round++;
    for (int side = 0; side < DIRECTIONS; side++)
        fill(out[side], count * words, seed(rank, round, side));
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    for (int i = 0; i < count; i++)
        exchange(i * words, words);
    double seconds = slowest(MPI_Wtime() - start);
    for (int side = 0; side < DIRECTIONS; side++)
        check(in[side], count * words, seed(neighbours[side], round, side ^ 1));
    return seconds;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    find_neighbours();
    for (int side = 0; side < DIRECTIONS; side++)
        out[side] = allocate(SIDE_BYTES / 8), in[side] = allocate(SIDE_BYTES / 8);
    for (size_t i = 0; i < sizeof SIZES / sizeof *SIZES; i++) {
        int count = repeats(SIZES[i], SIDE_BYTES, 1, LONGEST_BATCH), batches = 10;
        double seconds = 0;
        /* To warm up. The kernel is slow the first few times that another process reads a page. */
        for (int batch = 0; batch < 3; batch++)
            batch_seconds(count, SIZES[i] / 8);
        for (int batch = 0; batch < batches; batch++)
            seconds += batch_seconds(count, SIZES[i] / 8);
        if (rank == 0)
            printf("halo-%zu mean_us=%.3f\n", SIZES[i], seconds * 1e6 / batches / count);
    }
    for (int side = 0; side < DIRECTIONS; side++)
        free(out[side]), free(in[side]);
    return MPI_Finalize();
}
