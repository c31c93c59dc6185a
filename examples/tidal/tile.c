#include "tile.h"

#include <stdlib.h>

Tile tile_create(int cells, int rank, int size) {
    int rows = 1;
    for (int divisor = 2; divisor <= size / divisor; divisor++)
        if (size % divisor == 0)
            rows = divisor;
    int columns = size / rows, column = rank % columns, row = rank / columns;
    return (Tile){
        .cells = cells,
        .columns = columns,
        .rows = rows,
        .column = column,
        .row = row,
        .neighbours[WEST] = column > 0 ? rank - 1 : MPI_PROC_NULL,
        .neighbours[EAST] = column < columns - 1 ? rank + 1 : MPI_PROC_NULL,
        .neighbours[SOUTH] = row > 0 ? rank - columns : MPI_PROC_NULL,
        .neighbours[NORTH] = row < rows - 1 ? rank + columns : MPI_PROC_NULL,
        .outgoing = allocate(SIDES * cells, sizeof(Cell)),
        .incoming = allocate(SIDES * cells, sizeof(Cell)),
    };
}

void tile_destroy(Tile *tile) {
    free(tile->outgoing);
    free(tile->incoming);
}

static int along(const Tile *tile, Side side, int i, int outward) {
    int across = side == WEST || side == SOUTH ? -outward : tile->cells - 1 + outward;
    return side == WEST || side == EAST ? tile_index(tile, across, i) : tile_index(tile, i, across);
}

int tile_edge(const Tile *tile, Side side, int i) {
    return along(tile, side, i, 0);
}

int tile_halo(const Tile *tile, Side side, int i) {
    return along(tile, side, i, 1);
}

/* A message's tag is the side through which it left its sender. */
static void start_side(Tile *tile, const Cell *field, Side side, MPI_Comm comm, MPI_Request pair[2]) {
    static const Side OPPOSITE[SIDES] = {EAST, WEST, NORTH, SOUTH};
    Cell *outgoing = tile->outgoing + side * tile->cells, *incoming = tile->incoming + side * tile->cells;
    int doubles = tile->cells * (int)(sizeof(Cell) / sizeof(double)), peer = tile->neighbours[side];
    for (int i = 0; i < tile->cells; i++)
        outgoing[i] = field[tile_edge(tile, side, i)];
    MPI_Irecv(incoming, doubles, MPI_DOUBLE, peer, OPPOSITE[side], comm, &pair[0]);
    MPI_Isend(outgoing, doubles, MPI_DOUBLE, peer, side, comm, &pair[1]);
}

void tile_exchange(Tile *tile, Cell *field, MPI_Comm comm) {
    MPI_Request requests[2 * SIDES];
    for (int i = 0; i < 2 * SIDES; i++)
        requests[i] = MPI_REQUEST_NULL;

    for (Side side = WEST; side < SIDES; side++)
        start_side(tile, field, side, comm, &requests[2 * side]);
    for (int i = 0; i < 2 * SIDES; i++)
        MPI_Wait(&requests[i], MPI_STATUS_IGNORE);

    for (Side side = WEST; side < SIDES; side++)
        for (int i = 0; i < tile->cells && tile->neighbours[side] != MPI_PROC_NULL; i++)
            field[tile_halo(tile, side, i)] = tile->incoming[side * tile->cells + i];
}
