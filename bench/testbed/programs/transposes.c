/* Checked steps and transposes, for large jobs on poor networks.  usage: transposes [WORDS_PER_PAIR=8]
 * [ROUNDS=1] */
#include "common.h"

int main(int argc, char **argv) {
    start(&argc, &argv);
    int block = argc > 1 ? atoi(argv[1]) : 8, rounds = argc > 2 ? atoi(argv[2]) : 1;
    uint64_t *outgoing = malloc(8ul * block * size), *incoming = malloc(8ul * block * size);
    MPI_Barrier(MPI_COMM_WORLD);
    double began = now();
    for (int round = 0; round < rounds; round++) {
        uint64_t mine = rank + round, least;
        MPI_Allreduce(&mine, &least, 1, MPI_UINT64_T, MPI_MIN, MPI_COMM_WORLD);
        wrong += least != (uint64_t)round;
        for (int to = 0; to < size; to++)
            fill(outgoing + (size_t)to * block, block, block_key(round, rank, to));
        MPI_Alltoall(outgoing, block, MPI_UINT64_T, incoming, block, MPI_UINT64_T, MPI_COMM_WORLD);
        for (int from = 0; from < size; from++)
            wrong += differs(incoming + (size_t)from * block, block, block_key(round, from, rank));
    }
    if (rank == 0)
        printf("transposes seconds=%.2f\n", now() - began);
    return finish();
}
