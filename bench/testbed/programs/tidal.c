/* The main job.  usage: tidal [STEPS=5000] [MIB_PER_RANK=48] [TRANSPOSES=3]
 *
 * Times the step-size allreduce alone, the transpose alone, and the allreduce while a transpose
 * is in flight. A step lasts from the end of the one before, on the slowest rank, so time spent
 * in any call shows. Every result is checked. */
#include "common.h"

enum { MOST_STEPS = 1 << 20, STEPS_PER_POLL = 32 };

static uint64_t *outgoing, *incoming, step_number;
static size_t block;
static double last_step_ended;

/* One rank, drawn afresh each step, holds the smallest step size. Returns the step's seconds. */
static double agree_on_step(void) {
    uint64_t draw = mix(1, step_number++);
    double smallest = 1 + (draw >> 40), mine = smallest + (draw % size == (uint64_t)rank ? 0 : 1 + rank);
    double agreed, began = last_step_ended;
    MPI_Allreduce(&mine, &agreed, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    wrong += agreed != smallest;
    return (last_step_ended = now()) - began;
}

static void prepare(int round) {
    for (int to = 0; to < size; to++)
        fill(outgoing + to * block, block, block_key(round, rank, to));
    MPI_Barrier(MPI_COMM_WORLD);
}

static void check(int round) {
    MPI_Barrier(MPI_COMM_WORLD);
    for (int from = 0; from < size; from++)
        wrong += differs(incoming + from * block, block, block_key(round, from, rank));
}

static void report_steps(const char *name, double *waits, int steps, double seconds) {
    take_slowest(waits, steps);
    if (rank == 0)
        printf("%s mean_us=%.2f p50_us=%.2f p99_us=%.1f max_us=%.1f seconds=%.4f\n", name,
               seconds / steps * 1e6, quantile(waits, steps, 0.5) * 1e6, quantile(waits, steps, 0.99) * 1e6,
               quantile(waits, steps, 1) * 1e6, seconds);
}

static void steps_alone(double *waits, int steps) {
    for (int i = 0; i < steps / 10; i++)
        agree_on_step();
    double began = now();
    for (int i = 0; i < steps; i++)
        waits[i] = agree_on_step();
    report_steps("allreduce", waits, steps, now() - began);
}

static void transposes_alone(double *times, int count) {
    for (int round = 0; round <= count; round++) {
        prepare(round);
        double began = now();
        MPI_Alltoall(outgoing, block, MPI_UINT64_T, incoming, block, MPI_UINT64_T, MPI_COMM_WORLD);
        times[round] = now() - began;
        check(round);
    }
    take_slowest(times + 1, count); /* round 0 warmed up */
    if (rank == 0)
        printf("transpose seconds=%.4f\n", quantile(times + 1, count, 0.5));
}

static void steps_during_transpose(double *waits, int round) {
    MPI_Comm spectral;
    MPI_Request request;
    MPI_Comm_dup(MPI_COMM_WORLD, &spectral);
    prepare(round);
    int steps = 0, done = 0, all_done = 0;
    double began = last_step_ended = now();
    MPI_Ialltoall(outgoing, block, MPI_UINT64_T, incoming, block, MPI_UINT64_T, spectral, &request);
    while (!all_done && steps < MOST_STEPS) {
        for (int i = 0; i < STEPS_PER_POLL; i++)
            waits[steps++] = agree_on_step();
        if (!done)
            MPI_Test(&request, &done, MPI_STATUS_IGNORE);
        MPI_Allreduce(&done, &all_done, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    }
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    waits[steps - 1] += now() - last_step_ended;
    report_steps("overlap", waits, steps, now() - began);
    check(round);
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    int steps = argc > 1 ? atoi(argv[1]) : 5000, transposes = argc > 3 ? atoi(argv[3]) : 3;
    if (steps < 1 || steps > MOST_STEPS)
        MPI_Abort(MPI_COMM_WORLD, 2);
    block = (argc > 2 ? atof(argv[2]) : 48) * (1 << 20) / 8 / size;
    outgoing = malloc(block * size * 8), incoming = malloc(block * size * 8);
    double *samples = malloc(MOST_STEPS * sizeof *samples);
    steps_alone(samples, steps);
    if (transposes > 0)
        transposes_alone(samples, transposes), steps_during_transpose(samples, transposes + 1);
    return finish();
}
