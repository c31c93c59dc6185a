/* usage: forgetful HABIT...    A wave on a ring, of 30 steps with a commit after every fifth. Some habits are mistakes.
 * In its n-th start, rank 1 crashes at the n-th step that CRASHES lists. From start number LOST on, it takes its keeper along. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { CELLS = 64, STEPS = 30, INTERVAL = 5 };

static char **habits;
static int rank, size, crash_at = -1, restarts, commits, floods, loses_keeper;
static double levels[2][CELLS + 1], *height = levels[0], *later = levels[1], speed[CELLS];
static double push, soil, total, seconds, timers[20], many_timers[1024], share = 1, edged[CELLS + 1], series[1024];
typedef struct {
    long rainfall;
    int step;
    char ballast[1000];
} State;
static State state;
#define rainfall state.rainfall
#define step state.step
static long order, clock_s, *mapped;
static struct {
    char kind;
    double depth;
} buoys[20];

static bool has(const char *habit) {
    for (char **given = habits; *given; given++)
        if (!strcmp(*given, habit))
            return true;
    return false;
}

static void append(const char *name, int number) {
    FILE *file = fopen(name, "a");
    fprintf(file, "%d ", number), fclose(file);
}

static void plan_crash(void) {
    struct stat starts;
    int file = open("starts", O_CREAT | O_WRONLY | O_APPEND, 0600);
    if (write(file, "x", 1) != 1 || fstat(file, &starts) || close(file))
        abort();
    loses_keeper = getenv("LOST") && starts.st_size >= atoi(getenv("LOST"));
    char *rest = getenv("CRASHES");
    for (int start = 0; rest && start < starts.st_size; start++)
        crash_at = *rest ? strtol(rest + (*rest == ','), &rest, 10) : -1;
}

static void fill_halo(void) {
    if (!has("silent"))
        MPI_Sendrecv(height, 1, MPI_DOUBLE, (rank + size - 1) % size, 0, height + CELLS, 1, MPI_DOUBLE, (rank + 1) % size, 0,
                     WORLD, MPI_STATUS_IGNORE);
}

static void protect(void) {
    if (has("one_structure") || has("large_structure")) {
        MPIX_Checkpoint_protect("state", &state, has("one_structure") ? offsetof(State, ballast) : sizeof state, MPI_BYTE);
        return;
    }
    if (has("forgets_step")) {
        MPIX_Checkpoint_protect("rainfall", &rainfall, 1, MPI_LONG);
        return;
    }
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("timers", timers, 20, MPI_DOUBLE);
    MPIX_Checkpoint_protect("height", height, CELLS + 1, MPI_DOUBLE);
    MPIX_Checkpoint_protect("speed", speed, has("forgets_speed") ? 0 : CELLS, MPI_DOUBLE);
    MPIX_Checkpoint_protect("rainfall", &rainfall, 1, MPI_LONG);
    MPIX_Checkpoint_protect("soil", &soil, 1, MPI_DOUBLE);
    MPIX_Checkpoint_protect("total", &total, 1, MPI_DOUBLE);
    MPIX_Checkpoint_protect("seconds", &seconds, 1, MPI_DOUBLE);
    MPIX_Checkpoint_protect("clock", &clock_s, 1, MPI_LONG);
    MPIX_Checkpoint_protect("order", &order, 1, MPI_LONG);
    MPIX_Checkpoint_protect("restarts", &restarts, 1, MPI_INT);
    MPIX_Checkpoint_protect("buoys", buoys, sizeof buoys, MPI_BYTE);
    if (has("many_timers"))
        MPIX_Checkpoint_protect("many_timers", many_timers, 1024, MPI_DOUBLE);
    if (has("halves_once"))
        MPIX_Checkpoint_protect("share", &share, 1, MPI_DOUBLE);
    if (has("fills_edge") || has("fetches_edge") || has("clears"))
        MPIX_Checkpoint_protect("edged", edged, CELLS + 1, MPI_DOUBLE);
    if (has("wipes_series") || has("wipes_count") || has("overwrites_series")) {
        MPIX_Checkpoint_protect("series", series, 1024, MPI_DOUBLE);
        MPIX_Checkpoint_protect("floods", &floods, 1, MPI_INT);
    }
    if (has("counts_commits"))
        MPIX_Checkpoint_protect("commits", &commits, 1, MPI_INT);
    MPIX_Checkpoint_protect("mapped", mapped, mapped != NULL, MPI_LONG);
}

static void commit(void) {
    if (has("names_again"))
        protect();
    commits++;
    MPIX_Checkpoint_commit();
    if (MPIX_Checkpoint_wait() == MPI_SUCCESS && rank == 0)
        append("published", step);
    if (has("diagnoses"))
        timers[0] = step;
    if (has("gathers"))
        MPI_Reduce(height, &(double){0}, 1, MPI_DOUBLE, MPI_MAX, 0, WORLD);
}

/* What is right, and yet not the same each time. */
static void vary(void) {
    if (has("timer"))
        seconds += MPI_Wtime();
    if (has("timers"))
        timers[3] += MPI_Wtime();
    if (has("many_timers"))
        many_timers[step] += MPI_Wtime();
    if (has("coarse_timer") && step % 2)
        clock_s = time(NULL);
    if (has("padding"))
        memset(buoys, getpid() % 251, sizeof buoys);
    /* This garbage is the same in all fresh passes. */
    static int steps_here;
    if (has("steady_padding"))
        memset(buoys, ++steps_here, sizeof buoys);
    for (int i = 0; i < 20; i++)
        buoys[i].kind = i, buoys[i].depth = step;
    if (has("threads")) {
        double sum = 0;
#ifdef _OPENMP
#pragma omp parallel for reduction(+ : sum) num_threads(4)
#endif
        for (int i = 0; i < CELLS; i++)
            sum += height[i] / (i + 3), usleep(rand() % 20);
        total += sum;
    }
    if (has("wildcards") && rank > 0)
        MPI_Send(&rank, 1, MPI_INT, 0, step + 1, WORLD);
    for (int i = 1, from; has("wildcards") && rank == 0 && i < size; i++) {
        MPI_Recv(&from, 1, MPI_INT, MPI_ANY_SOURCE, step + 1, WORLD, MPI_STATUS_IGNORE);
        order = (order * 31 + from) % 1000003;
    }
}

/* The protected array holds every second level, and no other keeps any state. */
static void leap(void) {
    MPI_Barrier(WORLD);
    for (int i = 0; i < CELLS; i++)
        later[i] = 0.9 * height[i] + 1;
    double *old = height;
    height = later, later = old;
}

static void advance(FILE *forcing) {
    static int steps_here;
    if (has("monitors") && steps_here++ % 3 == 0)
        MPI_Barrier(WORLD);
    soil += has("monitors");
    /* It is the step's own call, at another place in the step. */
    static int steps_seen;
    if (has("monitors_alike") && steps_seen++ % 3 == 0)
        MPI_Allreduce(MPI_IN_PLACE, &(long){0}, 1, MPI_LONG, MPI_SUM, WORLD);
    soil += has("monitors_alike");
    if (has("monitors_alike"))
        MPI_Allreduce(MPI_IN_PLACE, &(long){0}, 1, MPI_LONG, MPI_MAX, WORLD);
    static bool has_halved;
    if (has("halves_once") && !has_halved)
        share /= 2, has_halved = true;
    for (int i = 0; has("fills_edge") && i < CELLS; i++)
        edged[i] += 1 + i + (has("fetches_edge") ? rank / 8.0 : 0);
    edged[0] += has("clears") && step == 2;
    series[step] = 1, floods += step == 2;
    fill_halo();
    for (int i = 0; i < CELLS; i++)
        speed[i] -= 0.3 * (height[i + 1] - height[i]) + push;
    for (int i = 0; i < CELLS; i++)
        later[i] = height[i] - 0.3 * (speed[i] - (i ? speed[i - 1] : 0));
    if (has("swaps")) {
        double *old = height;
        height = later, later = old;
    } else if (has("allocates")) {
        /* As if the old memory were used for something else, which is not the same after a restart. */
        static int uses;
        double *old = height;
        height = memcpy(malloc(sizeof levels[0]), later, sizeof levels[0]);
        memset(old, ++uses, sizeof levels[0]);
    } else {
        memcpy(height, later, CELLS * sizeof *height);
    }
    if (has("forgets_push") && step == 2)
        push = 1e-3;
    static int days;
    if (has("forgets_on_rank_2") && rank == 2)
        soil += ++days;
    if (has("seldom") && step % INTERVAL == 3)
        soil += has("forgets_seldom") ? ++days : step;
    if (has("forgets_late"))
        soil += step % INTERVAL == 3 ? ++days : 1;
    if (has("forgets_mean") && (days += step, step % 8 == 7))
        soil += days, days = 0;
    if (has("forgets_on_rank_1") && rank == 1)
        soil += ++days;
    if (has("forgets_only_on_rank_1"))
        soil += rank == 1 ? ++days : 1;
    static double drift = 1;
    if (has("forgets_drift"))
        total += drift += 1e-14;
    long rain = getenv("RAIN") ? atol(getenv("RAIN")) : step;
    if (forcing && fscanf(forcing, "%ld", &rain) != 1)
        abort();
    if (!has("silent"))
        MPI_Allreduce(MPI_IN_PLACE, &rain, 1, MPI_LONG, MPI_SUM, WORLD);
    rainfall += rain;
    vary();
}

static void send_order(long interval) {
    MPI_Send(&interval, 1, MPI_LONG, (rank + size - 1) % size, 99, WORLD);
}

static int model(void *context) {
    (void)context;
    if (rank == 1)
        plan_crash();
    for (int i = 0; i < CELLS; i++)
        height[i] = 1.0 / (1 + rank + i);
    if (has("unmaps"))
        mapped = mmap(NULL, sizeof *mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    protect();
    restarts += has("counts_restarts") && step > 0;
    /* No step reads or writes this cell. */
    if (has("fills_edge"))
        edged[CELLS] = edged[0];
    if (has("fetches_edge"))
        MPI_Sendrecv(edged, 1, MPI_DOUBLE, (rank + size - 1) % size, 0, edged + CELLS, 1, MPI_DOUBLE, (rank + 1) % size, 0,
                     WORLD, MPI_STATUS_IGNORE);
    if (has("clears"))
        memset(edged, 0, sizeof edged);
    if (has("wipes_series"))
        memset(series, 0, sizeof series);
    for (int i = 1; has("overwrites_series") && i <= STEPS; i++)
        series[i] = -i;
    if (has("wipes_count"))
        floods = 0;
    if (has("counts_first"))
        fill_halo();
    FILE *forcing = has("forgets_position") ? fopen("forcing", "r") : NULL;
    MPI_Request transpose = MPI_REQUEST_NULL;
    int outgoing[size], incoming[size], crash_is_past = step > 0, steps_here = 0;
    memset(outgoing, 0, sizeof outgoing);
    for (double committed_at = MPI_Wtime(); step < STEPS;) {
        if (has("commits_first") && step % INTERVAL == 0)
            commit();
        if (has("overlaps") && transpose == MPI_REQUEST_NULL)
            MPI_Ialltoall(outgoing, 1, MPI_INT, incoming, 1, MPI_INT, WORLD, &transpose);
        if (has("receives_ahead") && transpose == MPI_REQUEST_NULL) {
            /* The message comes late in the first start, and at once in any other. */
            MPI_Irecv(&order, 1, MPI_LONG, (rank + 1) % size, 99, WORLD, &transpose);
            if (crash_is_past)
                send_order(step / INTERVAL + 1);
        }
        step += has("counts_first");
        has("leaps") ? leap() : advance(forcing);
        step += !has("counts_first");
        if (mapped && step < STEPS)
            ++*mapped;
        int is_due = !has("commits_first") && step % INTERVAL == 0 && step < STEPS;
        if (has("commits_by_the_clock")) {
            usleep(4000), is_due = step < STEPS && MPI_Wtime() > committed_at + 0.02;
            MPI_Bcast(&is_due, 1, MPI_INT, 0, WORLD);
        }
        if (step % INTERVAL == 0) {
            if (has("receives_ahead") && !crash_is_past)
                send_order(step / INTERVAL);
            MPI_Wait(&transpose, MPI_STATUS_IGNORE);
        }
        /* As a clock would, it has a fresh pass commit at other steps than the first did. */
        if (has("commits_when_fresh"))
            is_due = step < STEPS && (step % INTERVAL == 0 || (crash_is_past && steps_here++ == 0));
        if (is_due && has("crashes_late") && rank == 1 && step == 20 && !crash_is_past)
            usleep(200000), raise(SIGKILL);
        if (has("always_crashes") && rank == 1 && step == 18)
            raise(SIGSEGV);
        if (is_due)
            commit(), committed_at = MPI_Wtime();
        if (getenv("STOP") && step == atoi(getenv("STOP")))
            break;
        if (has("waits"))
            MPIX_Checkpoint_wait();
        if (rank == 1 && step == crash_at) {
            /* The others get as far as they can. */
            usleep(200000);
            kill(loses_keeper ? getppid() : getpid(), SIGKILL), pause();
        }
    }
    if (mapped)
        munmap(mapped, sizeof *mapped);
    MPI_Barrier(WORLD);
    if (rank == 0)
        printf("result %a,%ld\n", height[0], rainfall);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    habits = argv + 1;
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
