/* The main job in the resilient loop, for a fault from outside.  usage: outlive DIR [MIB_PER_RANK=12] [STEPS=20]
 *
 * It has three rounds of STEPS, each followed by a commit, and the second is beside a transpose. Rank 0 says when that begins.
 * Every message and result is checked, and so is the state that a recovery restores.
 * Each rank adds lines to DIR/events, with the event, the round and the time. */
#include "../testbed/programs/halo.h"
#include <fcntl.h>

enum { ROUNDS = 3, HALO_WORDS = 512, STATE_WORDS = 8192 };

static uint64_t state[STATE_WORDS];
static int round_now, steps, events;
static double mib;

static void note(const char *event) {
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    dprintf(events, "%s %d %.3f\n", event, round_now, t.tv_sec + t.tv_nsec * 1e-9);
}

static void step(int number) {
    exchange_halos(HALO_WORDS);
    uint64_t draw = mix(round_now, number);
    double smallest = draw >> 40, mine = smallest + (draw % size == (uint64_t)rank ? 0 : 1 + rank), agreed;
    MPI_Allreduce(&mine, &agreed, 1, MPI_DOUBLE, MPI_MIN, MPI_COMM_WORLD);
    wrong += agreed != smallest;
}

static void step_beside_a_transpose(void) {
    size_t block = mib * (1 << 20) / 8 / size;
    uint64_t *outgoing = malloc(block * size * 8), *incoming = malloc(block * size * 8);
    for (int to = 0; to < size; to++)
        fill(outgoing + to * block, block, block_key(0, rank, to));
    MPI_Request transpose;
    MPI_Ialltoall(outgoing, block, MPI_DOUBLE, incoming, block, MPI_DOUBLE, MPI_COMM_WORLD, &transpose);
    for (int number = 1; number < steps; number++) {
        step(number);
        if (rank == 0 && number == 1)
            puts("transposing");
    }
    MPI_Wait(&transpose, MPI_STATUS_IGNORE);
    for (int from = 0; from < size; from++)
        wrong += differs(incoming + from * block, block, block_key(0, from, rank));
    free(outgoing), free(incoming);
}

static int model(void *directory) {
    events = openat(open(directory, O_DIRECTORY), "events", O_WRONLY | O_APPEND | O_CREAT, 0644);
    if (events < 0)
        return perror(directory), MPI_ERR_IO;
    fill(state, STATE_WORDS, block_key(0, rank, rank));
    MPIX_Checkpoint_protect("round", &round_now, 1, MPI_INT);
    MPIX_Checkpoint_protect("state", state, STATE_WORDS, MPI_UINT64_T);
    wrong += differs(state, STATE_WORDS, block_key(round_now, rank, rank));
    note("restored");
    while (round_now < ROUNDS) {
        step(0);
        note("stepped");
        if (round_now == 1)
            step_beside_a_transpose();
        else
            for (int number = 1; number < steps; number++)
                step(number);
        if (wrong)
            fprintf(stderr, "rank %d has a wrong result\n", rank), MPI_Abort(MPI_COMM_WORLD, 1);
        fill(state, STATE_WORDS, block_key(++round_now, rank, rank));
        note("committing");
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_wait();
        note("confirmed");
    }
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    mib = argc > 2 ? atof(argv[2]) : 12, steps = argc > 3 ? atoi(argv[3]) : 20;
    if (argc < 2 || mib <= 0 || steps < 2)
        return fputs("usage: outlive DIR [MIB_PER_RANK=12] [STEPS=20]\n", stderr), 2;
    start(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return finish();
}
