/* What each part of the main job costs where dozens of ranks share a core.  usage: costs PHASE...
 *
 * steps=S    steps for S seconds: a stencil, halos and the allreduce      bare=S   only the allreduce
 * alone=MIB  one transpose of MIB a rank                                  wait=S   all wait in a barrier for rank 0
 * leg=MIB    the same, with steps beside it until it has ended
 *
 * Rank 0 prints a line for each phase, with the mean over ranks of all their threads' costs. Every result is checked. */
#define _GNU_SOURCE
#include "step.h"
#include <sys/resource.h>
#include <sys/time.h>

enum Phase { STEPS, BARE, WAIT, ALONE, LEG, PHASES };
static const char *const FORMATS[PHASES] = {"steps=%lf", "bare=%lf", "wait=%lf", "alone=%lf", "leg=%lf"};

/* The kernel counts a yield that gives the core away together with preemptions. */
enum Cost { CORE_MS, SLEEPS, YIELDS, MAIN_CORE_MS, MAIN_SLEEPS, MAIN_YIELDS, COSTS };

enum { MOST_STEPS = 1 << 20 };
static double step_ms[MOST_STEPS];

static void add_usage(double *costs, int who, double sign) {
    struct rusage usage;
    struct timeval time;
    getrusage(who, &usage);
    timeradd(&usage.ru_utime, &usage.ru_stime, &time);
    costs[CORE_MS] += sign * (time.tv_sec * 1e3 + time.tv_usec * 1e-3);
    costs[SLEEPS] += sign * usage.ru_nvcsw, costs[YIELDS] += sign * usage.ru_nivcsw;
}

static void add_costs(double *costs, double sign) {
    add_usage(costs, RUSAGE_SELF, sign), add_usage(costs + MAIN_CORE_MS, RUSAGE_THREAD, sign);
}

/* The step's allreduce, which also tells whether any rank wants another step. */
static int agree_to_go_on(int wants_more) {
    double own, least = draw_step(&own), agreed;
    own = wants_more ? -least : own;
    MPI_Allreduce(&own, &agreed, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    wrong += agreed != least && agreed != -least;
    return agreed < 0;
}

/* Steps until `deadline` and the end of the transpose. Returns how often. */
static int take_steps(enum Phase phase, double deadline, MPI_Request *transpose) {
    int count = 0;
    for (int goes_on = 1, has_ended; goes_on && count < MOST_STEPS; count++) {
        double began = now();
        if (phase != BARE)
            compute(USUAL_SWEEPS), exchange_halos(HALO_WORDS);
        MPI_Test(transpose, &has_ended, MPI_STATUS_IGNORE);
        goes_on = agree_to_go_on(!has_ended || (rank == 0 && began < deadline));
        step_ms[count] = (now() - began) * 1e3;
    }
    return count;
}

static void report(const char *name, double seconds, int steps, double *costs) {
    for (int cost = 0; cost < COSTS; cost++)
        costs[cost] /= (double)size * (steps ? steps : 1);
    MPI_Allreduce(MPI_IN_PLACE, costs, COSTS, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    if (rank != 0)
        return;
    printf("%-9s %5.2f s", name, seconds);
    if (steps)
        printf(", %d steps, typical %.1f ms, worst %.0f", steps, quantile(step_ms, steps, 0.5), quantile(step_ms, steps, 1));
    printf("; a rank%s (its main thread): %.2f ms on a core (%.2f), %.1f sleeps (%.1f), %.1f yields (%.1f)\n",
           steps ? " and step" : "", costs[CORE_MS], costs[MAIN_CORE_MS], costs[SLEEPS], costs[MAIN_SLEEPS], costs[YIELDS],
           costs[MAIN_YIELDS]);
}

static void run_phase(const char *name, int round, MPI_Comm spectral) {
    double amount, costs[COSTS] = {0};
    enum Phase phase = STEPS;
    while (sscanf(name, FORMATS[phase], &amount) != 1)
        if (++phase == PHASES)
            fprintf(stderr, "costs: `%s` is no phase\n", name), MPI_Abort(MPI_COMM_WORLD, 2);
    size_t block = phase >= ALONE ? amount * (1 << 20) / 8 / size : 0;
    uint64_t *outgoing = malloc(block * size * 8), *incoming = malloc(block * size * 8);
    for (int to = 0; to < size; to++)
        fill(outgoing + to * block, block, block_key(round, rank, to));
    fill(incoming, block * size, 0); /* to take the page faults now */

    MPI_Barrier(MPI_COMM_WORLD);
    add_costs(costs, -1);
    double began = now();
    MPI_Request transpose = MPI_REQUEST_NULL;
    if (phase >= ALONE)
        MPI_Ialltoall(outgoing, block, MPI_DOUBLE, incoming, block, MPI_DOUBLE, spectral, &transpose);
    if (phase == WAIT && rank == 0)
        usleep(amount * 1e6);
    int steps = phase == WAIT || phase == ALONE ? 0 : take_steps(phase, phase == LEG ? 0 : began + amount, &transpose);
    MPI_Wait(&transpose, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    add_costs(costs, 1);

    report(name, now() - began, steps, costs);
    for (int from = 0; from < size; from++)
        wrong += differs(incoming + from * block, block, block_key(round, from, rank));
    free(outgoing), free(incoming);
}

/* The time on a core of one step's computing, which no library can shorten. */
static double computing_ms(void) {
    enum { SAMPLES = 50 };
    clock_t began = clock();
    for (int i = 0; i < SAMPLES; i++)
        compute(USUAL_SWEEPS);
    return (clock() - began) * 1e3 / CLOCKS_PER_SEC / SAMPLES;
}

int main(int argc, char **argv) {
    double launched = now();
    start(&argc, &argv);
    double start_up = now() - launched;
    if (rank == 0)
        printf("start-up  %5.2f s, %d ranks; a step computes for %.2f ms\n", start_up, size, computing_ms());
    MPI_Comm spectral;
    MPI_Comm_dup(MPI_COMM_WORLD, &spectral);
    for (int i = 0; i < 3; i++)
        exchange_halos(HALO_WORDS), agree_to_go_on(0);
    for (int i = 1; i < argc; i++)
        run_phase(argv[i], i, spectral);
    return finish();
}
