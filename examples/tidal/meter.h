/* What the model measures about its own speed. Nothing here affects its results. */
#ifndef TIDAL_METER_H
#define TIDAL_METER_H

#include "common.h"

/* Each bucket is 2% wider than the last, from 10 ns to over an hour. */
enum { BUCKETS = 1400 };

typedef enum { ALONE, IN_TRANSPOSE, PHASES } Phase;

/* Both parts are made of doubles alone, so that one reduction each gathers them from all ranks. */
typedef struct {
    struct {
        double allreduces[PHASES][BUCKETS];
        double transposes, transpose_s;
    } sum;
    struct {
        double allreduce_s[PHASES];
        double transpose_s, run_s;
    } longest;
} Meter;

void meter_allreduce(Meter *meter, Phase phase, double seconds);
void meter_transpose(Meter *meter, double seconds);

/* Leaves all ranks' measurements in rank 0's `total`. */
void meter_gather(const Meter *meter, Meter *total, MPI_Comm comm);
void meter_print(const Meter *total, int64_t steps);

#endif
