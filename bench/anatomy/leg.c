/* The main job, with a record of where each rank's time goes.  usage: leg DIR [STEPS=400] [MIB_PER_RANK=48] [SWEEPS=6]
 *
 * The phases are a quarter of STEPS alone; a leg, which is one transpose with STEPS steps beside it; and a transpose alone.
 * A step is the testbed's: sweeps of a stencil, halos and the allreduce. Every message and result is checked.
 * Each rank adds a line of JSON for each phase to DIR/ranks, and rank 0 writes each step to DIR/steps. table.py reads them. */
#include "step.h"
#include <fcntl.h>

enum Activity { COMPUTING, HALOS, ALLREDUCE, TRANSPOSE, ACTIVITIES };

/* Seconds that passed, and seconds on a core, in each activity of the present phase. */
static double passed[ACTIVITIES], on_core[ACTIVITIES], last_passed, last_on_core, began;
static uint64_t *outgoing, *incoming;
static size_t block;
static int sweeps, ranks_file, steps_file;

static double seconds(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec * 1e-9;
}

/* Books the time since the last booking, and returns it. */
static double book(enum Activity activity) {
    double wall = seconds(CLOCK_REALTIME), core = seconds(CLOCK_THREAD_CPUTIME_ID), took = wall - last_passed;
    passed[activity] += took, on_core[activity] += core - last_on_core;
    last_passed = wall, last_on_core = core;
    return took;
}

static void begin_phase(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    book(COMPUTING);
    memset(passed, 0, sizeof passed), memset(on_core, 0, sizeof on_core);
    began = last_passed;
}

static void record(const char *phase, double ended) {
    dprintf(ranks_file,
            "{\"phase\":\"%s\",\"rank\":%d,\"began\":%.4f,\"ended\":%.4f,\"passed\":[%.4f,%.4f,%.4f,%.4f],"
            "\"on_core\":[%.4f,%.4f,%.4f,%.4f]}\n",
            phase, rank, began, ended, passed[0], passed[1], passed[2], passed[3], on_core[0], on_core[1],
            on_core[2], on_core[3]);
}

static void agree_on_step(void) {
    double mine, smallest = draw_step(&mine), agreed;
    MPI_Allreduce(&mine, &agreed, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    wrong += agreed != smallest;
}

/* Takes `count` steps beside `transpose`, which may be null, and waits for it. */
static void run_steps(const char *phase, int count, MPI_Request transpose) {
    double *took = calloc(count, sizeof *took);
    int *beside = calloc(count, sizeof *beside), done = transpose == MPI_REQUEST_NULL;
    struct {
        double seconds;
        int rank;
    } *wait = calloc(count, sizeof *wait);
    for (int i = 0; i < count; i++) {
        compute(sweeps), took[i] = book(COMPUTING);
        exchange_halos(HALO_WORDS), took[i] += book(HALOS);
        agree_on_step(), took[i] += wait[i].seconds = book(ALLREDUCE), wait[i].rank = rank;
        if ((beside[i] = !done)) {
            MPI_Test(&transpose, &done, MPI_STATUS_IGNORE), took[i] += book(TRANSPOSE);
            if (done)
                record("the leg's transpose", last_passed);
        }
    }
    if (!done)
        MPI_Wait(&transpose, MPI_STATUS_IGNORE), book(TRANSPOSE), record("the leg's transpose", last_passed);
    record(phase, last_passed);
    /* The rank that waited least came last, whatever the machines' clocks say. */
    MPI_Allreduce(MPI_IN_PLACE, wait, count, MPI_DOUBLE_INT, MPI_MINLOC, MPI_COMM_WORLD);
    MPI_Allreduce(MPI_IN_PLACE, beside, count, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    for (int i = 0; rank == 0 && i < count; i++)
        dprintf(steps_file, "{\"beside\":%d,\"seconds\":%.6f,\"last\":%d,\"least_wait\":%.6f}\n", beside[i], took[i],
                wait[i].rank, wait[i].seconds);
    free(took), free(beside), free(wait);
}

static MPI_Request begin_transpose(int round, MPI_Comm spectral) {
    MPI_Request transpose;
    for (int to = 0; to < size; to++)
        fill(outgoing + to * block, block, block_key(round, rank, to));
    begin_phase();
    MPI_Ialltoall(outgoing, block, MPI_DOUBLE, incoming, block, MPI_DOUBLE, spectral, &transpose);
    book(TRANSPOSE);
    return transpose;
}

static void check_transpose(int round) {
    MPI_Barrier(MPI_COMM_WORLD); /* so that checking takes no core from a rank that is still timed */
    for (int from = 0; from < size; from++)
        wrong += differs(incoming + from * block, block, block_key(round, from, rank));
    if (wrong)
        fprintf(stderr, "rank %d has a wrong result\n", rank), MPI_Abort(MPI_COMM_WORLD, 1);
}

static int append_to(const char *name) {
    int file = open(name, O_WRONLY | O_APPEND | O_CREAT, 0644);
    if (file < 0)
        perror(name), exit(2);
    return file;
}

int main(int argc, char **argv) {
    int steps = argc > 2 ? atoi(argv[2]) : 400;
    sweeps = argc > 4 ? atoi(argv[4]) : USUAL_SWEEPS;
    if (argc < 2 || steps < 4 || chdir(argv[1]))
        return fputs("usage: leg DIR [STEPS=400] [MIB_PER_RANK=48] [SWEEPS=6]\n", stderr), 2;
    ranks_file = append_to("ranks"), steps_file = append_to("steps");
    began = seconds(CLOCK_REALTIME);
    start(&argc, &argv);
    record("start-up", seconds(CLOCK_REALTIME));
    block = (argc > 3 ? atof(argv[3]) : 48) * (1 << 20) / 8 / size;
    outgoing = malloc(block * size * 8), incoming = malloc(block * size * 8);
    fill(outgoing, block * size, 0), fill(incoming, block * size, 0); /* to take the page faults now */
    MPI_Comm spectral;
    MPI_Comm_dup(MPI_COMM_WORLD, &spectral);
    for (int i = 0; i < 10; i++)
        exchange_halos(HALO_WORDS), agree_on_step();

    begin_phase();
    run_steps("steps alone", steps / 4, MPI_REQUEST_NULL);

    run_steps("a leg", steps, begin_transpose(0, spectral));
    check_transpose(0);

    MPI_Request transpose = begin_transpose(1, spectral);
    MPI_Wait(&transpose, MPI_STATUS_IGNORE), book(TRANSPOSE);
    record("a transpose alone", last_passed);
    check_transpose(1);
    return finish();
}
