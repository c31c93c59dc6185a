/* Halos of several fields at once, and of one field by a neighbourhood collective.  usage: fields
 *
 * Timed, filled and checked as in halos.c. A row's size is that of one field on one side. */
#include "halo.h"

enum { FIELDS = 8, MESSAGES = FIELDS * NEIGHBOURS, ROUNDS = 200 };

static MPI_Comm grid;
static int around[NEIGHBOURS];

/* A message's tag is its field and the side that it leaves by, so `tag ^ 1` is the same field on the facing
 * side. */
static void exchange_fields(int words) {
    MPI_Request requests[2 * MESSAGES];
    MPI_Status statuses[2 * MESSAGES];
    round_number++;
    for (int tag = 0; tag < MESSAGES; tag++)
        MPI_Irecv(halo[0] + tag * words, words, MPI_UINT64_T, around[tag % NEIGHBOURS], tag ^ 1,
                  MPI_COMM_WORLD, &requests[tag]);
    for (int tag = 0; tag < MESSAGES; tag++) {
        fill(edge[0] + tag * words, words, block_key(round_number, rank, tag));
        MPI_Isend(edge[0] + tag * words, words, MPI_UINT64_T, around[tag % NEIGHBOURS], tag, MPI_COMM_WORLD,
                  &requests[MESSAGES + tag]);
    }
    MPI_Waitall(2 * MESSAGES, requests, statuses);
    for (int tag = 0; tag < MESSAGES; tag++)
        wrong +=
            differs(halo[0] + tag * words, words, block_key(round_number, around[tag % NEIGHBOURS], tag ^ 1));
}

static void exchange_with_neighbours(int words) {
    round_number++;
    for (int side = 0; side < NEIGHBOURS; side++)
        fill(edge[0] + side * words, words, block_key(round_number, rank, side));
    MPI_Neighbor_alltoall(edge[0], words, MPI_UINT64_T, halo[0], words, MPI_UINT64_T, grid);
    for (int side = 0; side < NEIGHBOURS; side++)
        wrong += differs(halo[0] + side * words, words, block_key(round_number, around[side ^ 1], side));
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    int facing[NEIGHBOURS], weights[NEIGHBOURS];
    for (int side = 0; side < NEIGHBOURS; side++)
        around[side] = facing[side ^ 1] = neighbour(side), weights[side] = 1;
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, NEIGHBOURS, facing, weights, NEIGHBOURS, around, weights,
                                   MPI_INFO_NULL, 0, &grid);
    time_exchanges("fields", exchange_fields, 512, ROUNDS, MPI_COMM_WORLD);
    time_exchanges("fields", exchange_fields, 4096, ROUNDS, MPI_COMM_WORLD);
    time_exchanges("neighbours", exchange_with_neighbours, 512, 2 * ROUNDS, MPI_COMM_WORLD);
    return finish();
}
