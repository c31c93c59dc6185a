/* The physics: the shallow-water equations in a bay that is open to the tide on its western side.
 *
 *     d level/dt + div flow               = 0
 *     d flow/dt  + div (flow flow / depth) = -g depth grad level - f k x flow - drag |u| u
 *
 * They are solved by finite volumes with Rusanov's flux. What leaves one cell enters the next, so the
 * bay's volume changes only by what crosses its mouth. Nothing in this file communicates.
 */
#ifndef TIDAL_OCEAN_H
#define TIDAL_OCEAN_H

#include "tile.h"

typedef struct {
    Tile tile;
    double *floor_m; /* the depth of the sea at rest */
    Cell *now, *next;
    double time_s;
    double inflow_m3;  /* through this tile's part of the mouth, since the start */
    double traffic_m3; /* the same with ebb and flood both counted as positive */
} Ocean;

/* Quantities that add up over the tiles. All are doubles, so that one reduction sums them. */
typedef struct {
    double volume_m3; /* above the sea at rest */
    double inflow_m3, traffic_m3;
    double energy_j;
} Budget;

/* A sea at rest. */
Ocean ocean_create(Tile tile);
void ocean_destroy(Ocean *ocean);

/* The longest step that is stable on this tile: the Courant-Friedrichs-Lewy condition. */
double ocean_stable_step_s(const Ocean *ocean);

/* Takes one step. The halo must be fresh. */
void ocean_advance(Ocean *ocean, double step_s);

Budget ocean_budget(const Ocean *ocean);

/* The tile's own cells in row order, going round again after the last. */
const Cell *ocean_cell(const Ocean *ocean, int number);

#endif
