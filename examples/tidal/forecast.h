/* The timestep loop: where the ocean, the transpose and MPI meet. */
#ifndef TIDAL_FORECAST_H
#define TIDAL_FORECAST_H

#include "meter.h"
#include "ocean.h"
#include "options.h"
#include "transpose.h"

typedef struct {
    Options options;
    MPI_Comm comm;
    int rank, size;

    Ocean ocean;
    int64_t step;    /* how many have been taken */
    uint64_t digest; /* of every sum and every transposed sample that this rank has seen */
    Budget budget;   /* of the whole bay, as last summed */

    Transpose transpose;
    Meter meter;
    double started_s, transpose_started_s, progress_shown_s;
} Forecast;

Forecast forecast_create(Options options, MPI_Comm comm);
void forecast_destroy(Forecast *forecast);

/* Steps until `last` steps have been taken. Then no transpose is in flight. */
void forecast_advance(Forecast *forecast, int64_t last);

/* Takes the steps that are left, writes the output, and has rank 0 print the results. */
void forecast_finish(Forecast *forecast);

#endif
