/* The parts of a step of the main job. */
#pragma once
#include "../testbed/programs/halo.h"

enum { SIDE = 160, USUAL_SWEEPS = 6, HALO_WORDS = 512 };

static void compute(int sweeps) {
    static double level[2][SIDE][SIDE];
    for (int sweep = 0; sweep < sweeps; sweep++) {
        double (*from)[SIDE] = level[sweep % 2], (*to)[SIDE] = level[1 - sweep % 2];
        for (int y = 1; y < SIDE - 1; y++)
            for (int x = 1; x < SIDE - 1; x++)
                to[y][x] = 0.2 * (from[y - 1][x] + from[y + 1][x] + from[y][x - 1] + from[y][x + 1]) + 1;
    }
    wrong += sweeps && !(level[1][SIDE / 2][SIDE / 2] >= 1);
}

/* Sets this rank's `own` proposal for the length of the next step, and returns the least of all ranks'. */
static double draw_step(double *own) {
    static uint64_t step_number;
    uint64_t draw = mix(1, step_number++);
    double least = 1 + (draw >> 40);
    *own = least + (draw % size == (uint64_t)rank ? 0 : 1 + rank);
    return least;
}
