#define _POSIX_C_SOURCE 200809L
#include "forecast.h"

#include <errno.h>
#include <inttypes.h>
#include <math.h>
#include <stdio.h>
#include <time.h>

#include "output.h"

enum { BUDGET_EVERY_STEPS = 10 };
static const double MAX_IMBALANCE = 1e-9; /* far above rounding, far below one wrong halo */
static const double PROGRESS_EVERY_S = 1;

Forecast forecast_create(Options options, MPI_Comm comm) {
    Forecast f = {.options = options, .comm = comm};
    MPI_Comm_rank(comm, &f.rank);
    MPI_Comm_size(comm, &f.size);
    f.ocean = ocean_create(tile_create((int)options.tile_cells, f.rank, f.size));
    f.transpose = transpose_create(options.transpose_bytes, f.rank, f.size);
    f.started_s = f.progress_shown_s = MPI_Wtime();
    return f;
}

void forecast_destroy(Forecast *f) {
    ocean_destroy(&f->ocean);
    transpose_destroy(&f->transpose);
}

static bool transpose_in_flight(const Forecast *f) {
    return f->transpose.request != MPI_REQUEST_NULL;
}

static void time_transpose(Forecast *f) {
    meter_transpose(&f->meter, MPI_Wtime() - f->transpose_started_s);
}

static void poll_transpose(Forecast *f) {
    int landed = false;
    if (transpose_in_flight(f))
        MPI_Test(&f->transpose.request, &landed, MPI_STATUS_IGNORE);
    if (landed)
        time_transpose(f);
}

/* Unpacking waits until here, where all ranks do it at once. Had each done it as its own blocks
 * landed, they would have held up the timestep one after another. */
static void finish_transpose(Forecast *f) {
    if (transpose_in_flight(f)) {
        MPI_Wait(&f->transpose.request, MPI_STATUS_IGNORE);
        time_transpose(f);
    }
    transpose_unpack(&f->transpose, &f->digest);
}

static void start_transpose(Forecast *f) {
    Transpose *t = &f->transpose;
    finish_transpose(f);
    transpose_pack(t, &f->ocean, f->step);
    f->transpose_started_s = MPI_Wtime();
    if (!f->options.blocking) {
        MPI_Ialltoall(t->outgoing, t->block_words, MPI_UINT64_T, t->incoming, t->block_words, MPI_UINT64_T,
                      f->comm, &t->request);
        return;
    }
    MPI_Alltoall(t->outgoing, t->block_words, MPI_UINT64_T, t->incoming, t->block_words, MPI_UINT64_T,
                     f->comm);
    time_transpose(f);
}

/* The call that the whole machine waits for, every step. */
static void agree_on_step(Forecast *f, double *step_s) {
    double stable_s = ocean_stable_step_s(&f->ocean), called_s = MPI_Wtime();
    MPI_Allreduce(&stable_s, step_s, 1, MPI_DOUBLE, MPI_MIN, f->comm);
    meter_allreduce(&f->meter, transpose_in_flight(f) ? IN_TRANSPOSE : ALONE, MPI_Wtime() - called_s);
}

/* The water that has appeared or vanished, as a share of all that has crossed the mouth. */
static double imbalance(Budget budget) {
    return fabs(budget.volume_m3 - budget.inflow_m3) / fmax(budget.traffic_m3, 1);
}

/* The sums go into the digest bit for bit, so it changes if the order of their additions does. */
static void check_budget(Forecast *f) {
    Budget own = ocean_budget(&f->ocean), *all = &f->budget;
    MPI_Allreduce(&own, all, sizeof own / sizeof(double), MPI_DOUBLE, MPI_SUM, f->comm);
    if (!(imbalance(*all) <= MAX_IMBALANCE))
        fail("at step %" PRId64 " the bay has gained %.9g m3, but %.9g m3 flowed in", f->step, all->volume_m3,
             all->inflow_m3);
    f->digest += mix(mix(f->step, bits_of(all->volume_m3)), bits_of(all->energy_j));
}

static void take_step(Forecast *f) {
    if (f->options.transpose_bytes > 0 && f->step % f->options.transpose_every == 0)
        start_transpose(f);
    double step_s;
    tile_exchange(&f->ocean.tile, f->ocean.now, f->comm);
    agree_on_step(f, &step_s);
    ocean_advance(&f->ocean, step_s);
    f->step++;
    if (f->step % BUDGET_EVERY_STEPS == 0 || f->step == f->options.steps)
        check_budget(f);
    poll_transpose(f);
}

static void show_progress(Forecast *f) {
    if (f->rank != 0 || MPI_Wtime() < f->progress_shown_s + PROGRESS_EVERY_S)
        return;
    f->progress_shown_s = MPI_Wtime();
    printf("%3" PRId64 "%%  step %-7" PRId64 " hour %-6.1f level at the mouth %+.2f m, energy %.3e J\n",
           100 * f->step / f->options.steps, f->step, f->ocean.time_s / 3600,
           ocean_cell(&f->ocean, 0)->level_m, f->budget.energy_j);
}

static void sleep_until(double wake_s) {
    double left_s = wake_s - MPI_Wtime();
    if (left_s > 0)
        nanosleep(&(struct timespec){(time_t)left_s, (long)(1e9 * fmod(left_s, 1))}, NULL);
}

void forecast_advance(Forecast *f, int64_t last) {
    while (f->step < last) {
        double began_s = MPI_Wtime();
        take_step(f);
        show_progress(f);
        if (f->options.pace_per_s > 0)
            sleep_until(began_s + 1.0 / f->options.pace_per_s);
    }
    finish_transpose(f);
}

/* A hash of this rank's cells and of all that it has seen. */
static uint64_t forecast_digest(const Forecast *f) {
    uint64_t digest = mix(f->digest, f->rank);
    for (int number = 0; number < f->ocean.tile.cells * f->ocean.tile.cells; number++) {
        const Cell *cell = ocean_cell(&f->ocean, number);
        digest = mix(digest, bits_of(cell->level_m));
        digest = mix(mix(digest, bits_of(cell->flow_m2_s[0])), bits_of(cell->flow_m2_s[1]));
    }
    return digest;
}

void forecast_finish(Forecast *f) {
    forecast_advance(f, f->options.steps);
    f->meter.longest.run_s = MPI_Wtime() - f->started_s;
    uint64_t own = forecast_digest(f), digest;
    MPI_Reduce(&own, &digest, 1, MPI_UINT64_T, MPI_BXOR, 0, f->comm);
    Meter meter;
    meter_gather(&f->meter, &meter, f->comm);
    output_write(f);
    if (f->rank != 0)
        return;
    const Tile *tile = &f->ocean.tile;
    printf("%-22s %.1f hours in %" PRId64 " steps, on %d x %d ranks of %d x %d cells\n", "forecast",
           f->ocean.time_s / 3600, f->step, tile->columns, tile->rows, tile->cells, tile->cells);
    meter_print(&meter, f->step);
    printf("%-22s closes to %.1e\n", "water budget", imbalance(f->budget));
    printf("%-22s %016" PRIx64 "\n", "digest", digest);
    if (fflush(stdout) != 0 || ferror(stdout))
        fail("cannot print the result: %s", strerror(errno));
}
