/* Derived datatypes as models use them: the faces of a grid, and a transpose by subarrays as in mpi4py-fft. */
#include "bench.h"

static MPI_Datatype subarray(const int sizes[3], int axis, int start, int length) {
    int lengths[3] = {sizes[0], sizes[1], sizes[2]}, starts[3] = {0};
    MPI_Datatype type;
    lengths[axis] = length, starts[axis] = start;
    MPI_Type_create_subarray(3, sizes, lengths, starts, MPI_ORDER_C, MPI_UINT64_T, &type);
    MPI_Type_commit(&type);
    return type;
}

/* Both faces across the fastest axis, which are single words, go to the neighbours on a ring. */
static void halo(int levels, int side) {
    int sizes[3] = {levels, side, side + 2}, columns[4] = {1, side, side + 1, 0};
    int neighbours[2] = {(rank + size - 1) % size, (rank + 1) % size};
    size_t rows = (size_t)levels * side;
    int rounds = repeats(rows * 8, 16 << 20, 50, 2000);
    uint64_t *grid = allocate(rows * sizes[2]);
    MPI_Datatype faces[4];
    for (int i = 0; i < 4; i++)
        faces[i] = subarray(sizes, 2, columns[i], 1);
    fill(grid, rows * sizes[2], seed(rank, 0, 0));
    double start = 0;
    for (int round = -5; round < rounds; round++) {
        MPI_Request requests[4];
        MPI_Status statuses[4];
        start = round ? start : MPI_Wtime();
        for (int way = 0; way < 2; way++)
            MPI_Irecv(grid, 1, faces[2 + way], neighbours[!way], way, MPI_COMM_WORLD, requests + way);
        for (int way = 0; way < 2; way++)
            MPI_Isend(grid, 1, faces[way], neighbours[way], way, MPI_COMM_WORLD, requests + 2 + way);
        MPI_Waitall(4, requests, statuses);
    }
    double seconds = slowest(MPI_Wtime() - start);
    for (size_t row = 0; row < rows; row++)
        for (int way = 0; way < 2; way++)
            check(grid + row * sizes[2] + columns[2 + way], 1, seed(neighbours[!way], 0, 0) + row * sizes[2] + columns[way]);
    if (rank == 0)
        printf("halo bytes=%zu us=%.1f\n", rows * 8, seconds / rounds * 1e6);
    free(grid);
}

/* A cube that was cut across `axis` - 1 comes to be cut across `axis`. */
static void transpose(int side, int axis) {
    int share = side / size, before[3] = {side, side, side}, after[3] = {side, side, side}, ones[size], zeros[size];
    size_t words = (size_t)share * side * side, run = axis == 2 ? share : (size_t)share * side;
    int rounds = repeats(words * 8, 64 << 20, 5, 200);
    uint64_t *from = allocate(words), *to = allocate(words);
    MPI_Datatype sent[size], received[size];
    before[axis - 1] = after[axis] = share;
    for (int peer = 0; peer < size; peer++) {
        ones[peer] = 1, zeros[peer] = 0;
        sent[peer] = subarray(before, axis, peer * share, share);
        received[peer] = subarray(after, axis - 1, peer * share, share);
    }
    fill(from, words, seed(rank, 0, 0));
    double start = 0;
    for (int round = -2; round < rounds; round++) {
        start = round ? start : MPI_Wtime();
        MPI_Alltoallw(from, ones, zeros, sent, to, ones, zeros, received, MPI_COMM_WORLD);
    }
    double seconds = slowest(MPI_Wtime() - start);
    for (size_t index = 0; index < words / run; index++) {
        size_t row = index / side * share + index % share;
        check(to + index * run, run, seed(index % side / share, 0, 0) + (row * size + rank) * run);
    }
    if (rank == 0)
        printf("transpose bytes=%zu run=%zu us=%.0f\n", words * 8, run * 8, seconds / rounds * 1e6);
    free(from), free(to);
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    halo(1, 128), halo(32, 64), halo(64, 256);
    for (int side = 96; side <= 288; side *= 3)
        transpose(side / size * size, 1), transpose(side / size * size, 2);
    return MPI_Finalize();
}
