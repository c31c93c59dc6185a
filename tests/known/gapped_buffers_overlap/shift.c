/* Each block is received where the next one is sent from. */
#include <mpi.h>
#include <stdio.h>

enum { RANKS = 4, COUNT = 400000, STRIDE = COUNT + 1 };
static int data[(RANKS + 1) * STRIDE];

int main(int argc, char **argv) {
    int rank, counts[RANKS], places[RANKS], wrong = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int peer = 0; peer < RANKS; peer++) {
        counts[peer] = COUNT;
        places[peer] = peer * STRIDE;
        for (int at = 0; at < COUNT; at++)
            data[places[peer] + at] = rank * RANKS + peer;
    }
    MPI_Alltoallv(data, counts, places, MPI_INT, data + STRIDE, counts, places, MPI_INT, MPI_COMM_WORLD);
    for (int peer = 0; peer < RANKS; peer++)
        for (int at = 0; at < COUNT; at++)
            wrong += data[STRIDE + places[peer] + at] != peer * RANKS + rank;
    puts(wrong > 0 ? "BUG: a block was overwritten before it was sent" : "held");
    MPI_Finalize();
}
