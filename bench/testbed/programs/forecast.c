/* The main job as a model runs it.  usage: forecast [STEPS=500] [MIB_PER_RANK=48] [LEGS=4] [SWEEPS=6]
 * [DATA=noise|ocean]
 *
 * A leg is a fixed amount of work: one nonblocking transpose, and STEPS steps beside it. A step is SWEEPS
 * sweeps of a stencil, a halo exchange and the step-size allreduce. `alone` is a step with no transpose,
 * `beside` a step while one is in flight anywhere, and `leg` the time to solution. A step lasts from the end
 * of the one before, on the slowest rank. Every message and result is checked. */
#include "data.h"
#include "halo.h"

enum { SIDE = 160, HALO_WORDS = 512, STEPS_PER_POLL = 8 };

static double level[2][SIDE][SIDE];
static uint64_t *outgoing, *incoming, step_number;
static size_t block;
static int sweeps;
static Data data;

static void compute(void) {
    for (int sweep = 0; sweep < sweeps; sweep++) {
        double (*from)[SIDE] = level[sweep % 2], (*to)[SIDE] = level[1 - sweep % 2];
        for (int y = 1; y < SIDE - 1; y++)
            for (int x = 1; x < SIDE - 1; x++)
                to[y][x] = 0.2 * (from[y - 1][x] + from[y + 1][x] + from[y][x - 1] + from[y][x + 1]) + 1;
    }
    wrong += sweeps && !(level[1][SIDE / 2][SIDE / 2] >= 1);
}

static void agree_on_step(void) {
    uint64_t draw = mix(1, step_number++);
    double smallest = 1 + (draw >> 40), mine = smallest + (draw % size == (uint64_t)rank ? 0 : 1 + rank),
           agreed;
    MPI_Allreduce(&mine, &agreed, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    wrong += agreed != smallest;
}

/* Times `count` steps from `began`, and returns in how many of them `transpose` was still pending. */
static int take_steps(double *times, int count, double began, MPI_Request *transpose) {
    int pending_steps = 0, done;
    for (int i = 0; i < count; i++) {
        compute(), exchange_halos(HALO_WORDS), agree_on_step();
        pending_steps += *transpose != MPI_REQUEST_NULL;
        if (i == count - 1)
            MPI_Wait(transpose, MPI_STATUS_IGNORE);
        else if (i % STEPS_PER_POLL == 0)
            MPI_Test(transpose, &done, MPI_STATUS_IGNORE);
        times[i] = now() - began, began += times[i];
    }
    return pending_steps;
}

/* The mean is of this rank's own steps, which add up to the time that passed. */
static void report_steps(const char *name, double *times, int count) {
    double total = 0;
    for (int i = 0; i < count; i++)
        total += times[i];
    take_slowest(times, count);
    if (rank == 0)
        printf("%s mean_us=%.1f p99_us=%.1f max_us=%.1f\n", name, total / count * 1e6,
               quantile(times, count, 0.99) * 1e6, quantile(times, count, 1) * 1e6);
}

/* Returns its seconds, and sets *beside to the number of steps in which any rank's transpose was pending. */
static double run_leg(int leg, MPI_Comm spectral, double *times, int steps, int *beside) {
    for (int to = 0; to < size; to++)
        data.fill(outgoing + to * block, block, block_key(leg, rank, to));
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Request transpose;
    double began = now();
    MPI_Ialltoall(outgoing, block, MPI_DOUBLE, incoming, block, MPI_DOUBLE, spectral, &transpose);
    *beside = take_steps(times, steps, began, &transpose);
    double seconds = now() - began;
    take_slowest(&seconds, 1);
    MPI_Allreduce(MPI_IN_PLACE, beside, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    for (int from = 0; from < size; from++)
        wrong += data.differs(incoming + from * block, block, block_key(leg, from, rank));
    return seconds;
}

int main(int argc, char **argv) {
    start(&argc, &argv);
    int steps = argc > 1 ? atoi(argv[1]) : 500, legs = argc > 3 ? atoi(argv[3]) : 4, beside, all_beside = 0;
    sweeps = argc > 4 ? atoi(argv[4]) : 6;
    data = data_named(argc > 5 ? argv[5] : "noise");
    if (steps < 1 || legs < 1)
        MPI_Abort(MPI_COMM_WORLD, 2);
    block = (argc > 2 ? atof(argv[2]) : 48) * (1 << 20) / 8 / size;
    outgoing = malloc(block * size * 8), incoming = malloc(block * size * 8);
    double *times = calloc((size_t)steps * legs, sizeof *times), seconds = 0;
    MPI_Comm spectral;
    MPI_Comm_dup(MPI_COMM_WORLD, &spectral);

    run_leg(0, spectral, times, steps, &beside); /* to warm up */
    MPI_Request none = MPI_REQUEST_NULL;
    MPI_Barrier(MPI_COMM_WORLD);
    take_steps(times, steps, now(), &none);
    report_steps("alone", times, steps);

    for (int leg = 1; leg <= legs; leg++)
        seconds += run_leg(leg, spectral, times + all_beside, steps, &beside), all_beside += beside;
    report_steps("beside", times, all_beside);
    if (rank == 0)
        printf("leg seconds=%.4f\n", seconds / legs);
    return finish();
}
