/* A forecast that outlives the loss of ranks and nodes. This alone needs more than standard MPI. */
#ifndef TIDAL_SURVIVE_H
#define TIDAL_SURVIVE_H

#include "forecast.h"

/* Runs the forecast to its end, from checkpoint to checkpoint. A rank that cannot go on with the
 * others, because it was left out or there are no spares, says so and exits. */
void survive(Forecast *forecast);

#endif
