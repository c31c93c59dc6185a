/* The command line. */
#ifndef TIDAL_OPTIONS_H
#define TIDAL_OPTIONS_H

#include "common.h"

typedef struct {
    int64_t steps;
    int64_t tile_cells;      /* along each side of one rank's tile */
    int64_t transpose_bytes; /* that each rank sends; 0 for no transposes */
    int64_t transpose_every; /* in steps */
    bool blocking;
    bool survive;
    int64_t pace_per_s;       /* 0 for as fast as it goes */
    const char *checkpoints;  /* a directory, or NULL to end at the first error */
    int64_t checkpoint_every; /* in steps */
    const char *output;       /* a file for the final state, or NULL */
} Options;

/* Every rank reads the same words, so on a mistake all of them leave and rank 0 says why. */
Options options_parse(int argc, char **argv, int rank);

#endif
