/* Checkpoints: one file for each rank, in a directory that all nodes share.
 *
 * Every attempt to save has a name that was never used before, and a file is created once and never
 * rewritten. So a rank that wakes from a long freeze can at worst add a file under a name that was
 * given up. Which name counts is known from agreement alone and never from listing the directory, so
 * the leftovers of such a rank, or of an earlier job, are never read.
 */
#ifndef TIDAL_CHECKPOINT_H
#define TIDAL_CHECKPOINT_H

#include "forecast.h"

typedef struct {
    int64_t step; /* 0 is the sea at rest, which needs no file */
    uint64_t nonce;
} CheckpointName;

CheckpointName checkpoint_fresh_name(int64_t step);

/* Returns once this rank's part would outlive its node. A rank that has trouble with the disk drops out. */
void checkpoint_save(const Forecast *forecast, CheckpointName name);
void checkpoint_load(Forecast *forecast, CheckpointName name);
void checkpoint_remove(const Forecast *forecast, CheckpointName name);

#endif
