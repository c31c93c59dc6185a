/* One rank's square of the grid, and the halo that it borrows from its four neighbours.
 *
 * The ranks form the squarest grid that their count allows. Six ranks:
 *
 *                 north
 *              | 3 | 4 | 5 |
 *    open sea  | 0 | 1 | 2 |  east
 *                 south
 */
#ifndef TIDAL_TILE_H
#define TIDAL_TILE_H

#include "common.h"

typedef enum { WEST, EAST, SOUTH, NORTH, SIDES } Side;

typedef struct {
    double level_m;      /* the surface, above the sea at rest */
    double flow_m2_s[2]; /* depth times velocity: eastward, northward */
} Cell;

typedef struct {
    int cells;             /* along a side, without the halo */
    int columns, rows;     /* of the grid of ranks */
    int column, row;       /* this rank's place in it */
    int neighbours[SIDES]; /* MPI_PROC_NULL at the basin's edge */
    Cell *outgoing, *incoming;
} Tile;

Tile tile_create(int cells, int rank, int size);
void tile_destroy(Tile *tile);

/* A field has a value for each x and y from -1 to `cells`: the outermost are the halo. */
static inline size_t tile_field_length(const Tile *tile) {
    return (size_t)(tile->cells + 2) * (size_t)(tile->cells + 2);
}

static inline int tile_index(const Tile *tile, int x, int y) {
    return (y + 1) * (tile->cells + 2) + x + 1;
}

/* The i-th of the tile's own cells along a side, and the halo cell that faces it. */
int tile_edge(const Tile *tile, Side side, int i);
int tile_halo(const Tile *tile, Side side, int i);

/* Fills the halo on every side that has a neighbour. */
void tile_exchange(Tile *tile, Cell *field, MPI_Comm comm);

#endif
