#include "ocean.h"

#include <math.h>
#include <stdlib.h>

static const double PI = 3.14159265358979323846;
static const double GRAVITY_M_S2 = 9.81;
static const double DENSITY_KG_M3 = 1025;
static const double CORIOLIS_PER_S = 1.1e-4; /* at 49 degrees north */
static const double DRAG = 2.5e-3;
static const double TIDE_AMPLITUDE_M = 1.5;
static const double TIDE_PERIOD_S = 44714; /* M2, the principal lunar tide */
static const double CELL_M = 2000;
static const double COURANT = 0.4; /* the scheme is stable up to 0.5 */

enum { X, Y };

/* A shelf that rises from 80 m at the mouth to 20 m at the head, with sandbanks on it. */
static double bathymetry_m(const Tile *tile, int x, int y) {
    double east = (double)tile->column * tile->cells + x, north = (double)tile->row * tile->cells + y;
    double inland = fmin(fmax(east / ((double)tile->columns * tile->cells), 0), 1);
    return 80 - 60 * inland + 8 * sin(east / 5) * cos(north / 7);
}

Ocean ocean_create(Tile tile) {
    size_t length = tile_field_length(&tile);
    Ocean ocean = {
        .tile = tile,
        .floor_m = allocate(length, sizeof(double)),
        .now = allocate(length, sizeof(Cell)),
        .next = allocate(length, sizeof(Cell)),
    };
    for (int y = -1; y <= tile.cells; y++)
        for (int x = -1; x <= tile.cells; x++)
            ocean.floor_m[tile_index(&tile, x, y)] = bathymetry_m(&tile, x, y);
    return ocean;
}

void ocean_destroy(Ocean *ocean) {
    tile_destroy(&ocean->tile);
    free(ocean->floor_m);
    free(ocean->now);
    free(ocean->next);
}

static int index_of(const Ocean *ocean, int number) {
    int cells = ocean->tile.cells;
    return tile_index(&ocean->tile, number % cells, number / cells % cells);
}

const Cell *ocean_cell(const Ocean *ocean, int number) {
    return &ocean->now[index_of(ocean, number)];
}

static double depth_m(const Ocean *ocean, int at) {
    return ocean->floor_m[at] + ocean->now[at].level_m;
}

static double velocity_m_s(const Ocean *ocean, int at, int axis) {
    return ocean->now[at].flow_m2_s[axis] / depth_m(ocean, at);
}

static double speed_m_s(const Ocean *ocean, int at) {
    double u = velocity_m_s(ocean, at, X), v = velocity_m_s(ocean, at, Y);
    return sqrt(u * u + v * v);
}

/* No signal leaves a cell faster than a gravity wave riding its current. */
static double signal_m_s(const Ocean *ocean, int at) {
    return speed_m_s(ocean, at) + sqrt(GRAVITY_M_S2 * depth_m(ocean, at));
}

double ocean_stable_step_s(const Ocean *ocean) {
    double fastest_m_s = 0;
    for (int y = 0; y < ocean->tile.cells; y++)
        for (int x = 0; x < ocean->tile.cells; x++)
            fastest_m_s = fmax(fastest_m_s, signal_m_s(ocean, tile_index(&ocean->tile, x, y)));
    return COURANT * CELL_M / fastest_m_s;
}

/* Beyond the mouth stands the tide. Beyond a coast stands a mirror image, so no water crosses it. */
static void fill_boundary(Ocean *ocean, Side side) {
    double tide_m = TIDE_AMPLITUDE_M * sin(2 * PI * ocean->time_s / TIDE_PERIOD_S);
    for (int i = 0; i < ocean->tile.cells; i++) {
        Cell outside = ocean->now[tile_edge(&ocean->tile, side, i)];
        if (side == WEST)
            outside.level_m = tide_m;
        else
            outside.flow_m2_s[side == EAST ? X : Y] *= -1;
        ocean->now[tile_halo(&ocean->tile, side, i)] = outside;
    }
}

/* Rusanov's flux of one quantity: the mean of the two sides' fluxes, less a damping of the jump. */
static double rusanov(double flux_before, double flux_after, double jump, double signal_m_s) {
    return (flux_before + flux_after - signal_m_s * jump) / 2;
}

/* Carries water and momentum across the face between two cells that follow each other along an axis.
 * Returns the volume that crossed. */
static double cross_face(Ocean *ocean, int before, int after, int axis, double step_s) {
    const Cell *a = &ocean->now[before], *b = &ocean->now[after];
    double signal = fmax(signal_m_s(ocean, before), signal_m_s(ocean, after));
    double u_a = velocity_m_s(ocean, before, axis), u_b = velocity_m_s(ocean, after, axis);
    double scale = step_s / CELL_M;

    double water_m = scale * rusanov(a->flow_m2_s[axis], b->flow_m2_s[axis], b->level_m - a->level_m, signal);
    ocean->next[before].level_m -= water_m;
    ocean->next[after].level_m += water_m;
    for (int k = X; k <= Y; k++) {
        double q_a = a->flow_m2_s[k], q_b = b->flow_m2_s[k];
        double momentum = scale * rusanov(u_a * q_a, u_b * q_b, q_b - q_a, signal);
        ocean->next[before].flow_m2_s[k] -= momentum;
        ocean->next[after].flow_m2_s[k] += momentum;
    }

    /* Pressure acts on the slope of the surface, not of the depth, so a level sea stays at rest. */
    double push = scale * GRAVITY_M_S2 * (a->level_m - b->level_m) / 2;
    ocean->next[before].flow_m2_s[axis] += push * depth_m(ocean, before);
    ocean->next[after].flow_m2_s[axis] += push * depth_m(ocean, after);
    return water_m * CELL_M * CELL_M;
}

/* The Earth's rotation turns the flow and the sea bed slows it. Friction is implicit, so it cannot overshoot.
 */
static void turn_and_slow(Ocean *ocean, int at, double step_s) {
    double *flow = ocean->next[at].flow_m2_s;
    double friction = 1 + step_s * DRAG * speed_m_s(ocean, at) / depth_m(ocean, at);
    flow[X] = (flow[X] + step_s * CORIOLIS_PER_S * flow[Y]) / friction;
    flow[Y] = (flow[Y] - step_s * CORIOLIS_PER_S * flow[X]) / friction;
}

void ocean_advance(Ocean *ocean, double step_s) {
    const Tile *tile = &ocean->tile;
    for (Side side = WEST; side < SIDES; side++)
        if (tile->neighbours[side] == MPI_PROC_NULL)
            fill_boundary(ocean, side);
    memcpy(ocean->next, ocean->now, tile_field_length(tile) * sizeof(Cell));

    for (int line = 0; line < tile->cells; line++) {
        for (int face = 0; face <= tile->cells; face++) {
            cross_face(ocean, tile_index(tile, line, face - 1), tile_index(tile, line, face), Y, step_s);
            double eastward_m3 =
                cross_face(ocean, tile_index(tile, face - 1, line), tile_index(tile, face, line), X, step_s);
            if (face == 0 && tile->column == 0) {
                ocean->inflow_m3 += eastward_m3;
                ocean->traffic_m3 += fabs(eastward_m3);
            }
        }
    }
    for (int y = 0; y < tile->cells; y++)
        for (int x = 0; x < tile->cells; x++)
            turn_and_slow(ocean, tile_index(tile, x, y), step_s);

    Cell *old = ocean->now;
    ocean->now = ocean->next;
    ocean->next = old;
    ocean->time_s += step_s;
}

Budget ocean_budget(const Ocean *ocean) {
    Budget budget = {.inflow_m3 = ocean->inflow_m3, .traffic_m3 = ocean->traffic_m3};
    for (int number = 0; number < ocean->tile.cells * ocean->tile.cells; number++) {
        int at = index_of(ocean, number);
        double level = ocean->now[at].level_m, speed = speed_m_s(ocean, at);
        double potential = GRAVITY_M_S2 * level * level, kinetic = depth_m(ocean, at) * speed * speed;
        budget.volume_m3 += level * CELL_M * CELL_M;
        budget.energy_j += DENSITY_KG_M3 * (potential + kinetic) / 2 * CELL_M * CELL_M;
    }
    return budget;
}
