/* The forecast in Shoal's resilient loop. After a fault the program starts again on every rank, and `protect` brings its state back.
 * The sums keep their order, so the forecast ends on the same bits.
 */
#define _POSIX_C_SOURCE 200809L
#include "survive.h"

#ifdef SHOAL_MPI_H

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

/* Names all that a step takes over from the one before. The first call restores that, and later ones say where it now is. */
static void protect(Forecast *f) {
    MPIX_Checkpoint_protect("step", &f->step, 1, MPI_INT64_T);
    MPIX_Checkpoint_protect("digest", &f->digest, 1, MPI_UINT64_T);
    MPIX_Checkpoint_protect("time", &f->ocean.time_s, 1, MPI_DOUBLE);
    MPIX_Checkpoint_protect("inflow", &f->ocean.inflow_m3, 1, MPI_DOUBLE);
    MPIX_Checkpoint_protect("traffic", &f->ocean.traffic_m3, 1, MPI_DOUBLE);
    MPI_Count bytes = tile_field_length(&f->ocean.tile) * sizeof(Cell);
    MPIX_Checkpoint_protect_c("cells", f->ocean.now, bytes, MPI_BYTE);
}

static int run_pass(void *forecast) {
    Forecast *f = forecast;
    protect(f);
    int replacement;
    MPIX_Is_replacement(&replacement);
    if (replacement && f->rank == 0)
        printf("stepping again from step %" PRId64 "\n", f->step);

    while (f->step + f->options.checkpoint_every < f->options.steps) {
        forecast_advance(f, f->step + f->options.checkpoint_every);
        protect(f); /* each step swaps two fields, so the cells may have moved */
        MPIX_Checkpoint_commit();
    }
    forecast_finish(f);
    return MPI_SUCCESS;
}

void survive(Forecast *forecast) {
    if (forecast->options.checkpoints)
        setenv("SHOAL_CHECKPOINT_DIR", forecast->options.checkpoints, true);
    MPIX_Run_resilient(run_pass, forecast);
}

#else

void survive(Forecast *forecast) {
    (void)forecast;
    fail("--survive and --checkpoints need MPIX_Run_resilient, which this MPI library lacks");
}

#endif
