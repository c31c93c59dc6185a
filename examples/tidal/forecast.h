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

typedef struct {
    uint64_t digest;
    Meter meter;
} Summary;

Forecast forecast_create(Options options, MPI_Comm comm);
void forecast_destroy(Forecast *forecast);

/* Steps until `last` steps have been taken. On success no transpose is in flight. */
int forecast_advance(Forecast *forecast, int64_t last);

/* After an error, and once the group is revoked: takes back the buffers of a transpose in flight. */
void forecast_abandon_transpose(Forecast *forecast);

/* A hash of this rank's cells and of all that it has seen. */
uint64_t forecast_digest(const Forecast *forecast);

/* Gathers the results to rank 0, which alone prints them. */
int forecast_summarise(Forecast *forecast, Summary *summary);
void forecast_print(const Forecast *forecast, const Summary *summary);

#endif
