/* A step and a transpose of small blocks in turn, both checked. It is meant for large jobs on poor networks.
 *
 * usage: transposes [WORDS_PER_PAIR=8] [ROUNDS=1] */
#include "common.h"

static void step(uint64_t round) {
    uint64_t mine = round + rank, least;
    MPI_Allreduce(&mine, &least, 1, MPI_UINT64_T, MPI_MIN, MPI_COMM_WORLD);
    wrong += least != round;
}

static void transpose(uint64_t round, size_t words, uint64_t *sent, uint64_t *received) {
    for (int peer = 0; peer < size; peer++)
        fill(sent + peer * words, words, block_key(round, rank, peer));
    MPI_Alltoall(sent, words, MPI_UINT64_T, received, words, MPI_UINT64_T, MPI_COMM_WORLD);
    for (int peer = 0; peer < size; peer++)
        wrong += differs(received + peer * words, words, block_key(round, peer, rank));
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    size_t words = argc > 1 ? atoi(argv[1]) : 8;
    int rounds = argc > 2 ? atoi(argv[2]) : 1;
    uint64_t *sent = calloc(words * size, sizeof *sent), *received = calloc(words * size, sizeof *received);

    MPI_Barrier(MPI_COMM_WORLD);
    double began = now();
    for (int round = 0; round < rounds; round++) {
        step(round);
        transpose(round, words, sent, received);
    }
    if (rank == 0)
        printf("transposes seconds=%.2f\n", now() - began);
    return finish();
}
