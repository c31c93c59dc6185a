/* The six collectives, bit for bit against the serial reference. */
#include "trial.h"

static uint64_t seed;

/* The values must tell the reference tree from other orders, or the other cases prove nothing. */
static void values_expose_order(void) {
    Trial t = {.seed = 1};
    int differences = 0;
    for (size_t i = 0; i < PERIOD; i++)
        differences += reference_sum(&t, 0, 3, i) != summand(&t, 0, i) + reference_sum(&t, 1, 3, i);
    CHECK(differences > PERIOD / 10, "only %d sums of three depend on their order", differences);
}

static void in_every_mode(Collective collective, size_t bytes, int root) {
    for (int mode = 0; mode < 4; mode++)
        attempt((Trial){.collective = collective,
                        .comm = WORLD,
                        .bytes = bytes,
                        .root = root,
                        .in_place = mode & 1,
                        .nonblocking = mode & 2,
                        .seed = ++seed});
}

/* From nothing up to buffers of `argument` bytes, on and beside the sizes where methods tend to change. */
static void sizes(void) {
    static const size_t BYTES[] = {0,      1,      8,       24,      41,      56,      64,    65,
                                   255,    1000,   1536,    4096,    4104,    8191,    16385, 65536,
                                   100003, 262152, 1048576, 1299709, 4194312, 17825791};
    in_every_mode(BARRIER, 0, 0);
    for (Collective collective = BCAST; collective < COLLECTIVES; collective++) {
        size_t blocks = collective == ALLGATHER || collective == ALLTOALL ? size : 1;
        for (size_t i = 0; i < LENGTH(BYTES) && BYTES[i] * blocks <= (size_t)argument; i++)
            in_every_mode(collective, BYTES[i], mix(seed, 0) % size);
    }
}

static void roots(void) {
    static const size_t BYTES[] = {8, 3001, 300007};
    for (int root = 0; root < size; root++) {
        for (size_t i = 0; i < LENGTH(BYTES); i++) {
            in_every_mode(BCAST, BYTES[i], root);
            in_every_mode(REDUCE, BYTES[i], root);
        }
    }
}

/* Each rank waits in an order of its own. */
static void outstanding(void) {
    enum { AT_ONCE = 23 };
    for (int round = 0; round < 8; round++) {
        Trial trials[AT_ONCE];
        for (int i = 0; i < AT_ONCE; i++) {
            trials[i] = random_trial(WORLD, ++seed, 18);
            trials[i].nonblocking = true;
            begin(&trials[i]);
        }
        int stride = 1 + (rank + round) % (AT_ONCE - 1);
        for (int i = 0; i < AT_ONCE; i++)
            finish(&trials[(i + 1) * stride % AT_ONCE]);
    }
}

/* The main job's pattern: small calls go by while a large one is in flight on the same communicator. */
static void small_behind_large(void) {
    for (Collective collective = BCAST; collective < COLLECTIVES; collective++) {
        Trial large = {.collective = collective,
                       .comm = WORLD,
                       .bytes = 2000003,
                       .root = size / 2,
                       .nonblocking = true,
                       .seed = ++seed};
        begin(&large);
        for (int i = 0; i < 100; i++) {
            attempt(random_trial(WORLD, ++seed, 6));
            int done;
            if (rank % 2)
                MPI_Test(&large.request, &done, MPI_STATUS_IGNORE);
        }
        finish(&large);
    }
}

/* Ranks dawdle at random, so that the quick ones run ahead into the next call. */
static void ragged(void) {
    for (int i = 0; i < argument; i++) {
        if (mix3(seed, rank, 0) % (8 * size) == 0)
            usleep(mix3(seed, rank, 1) % 2000);
        attempt(random_trial(WORLD, ++seed, 13));
    }
}

/* All ranks are on one machine, so this clock orders events between them. */
static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static void check_all_wait_for(int late, Collective collective, size_t bytes) {
    if (rank == late)
        usleep(10000);
    double entered_s = now_s();
    attempt((Trial){.collective = collective, .comm = WORLD, .bytes = bytes, .seed = ++seed});
    double left_s = now_s();
    MPI_Bcast(&entered_s, 1, MPI_DOUBLE, late, WORLD);
    CHECK(left_s >= entered_s, "left a %s of %zu bytes before rank %d entered", NAMES[collective], bytes,
          late);
}

static void nobody_leaves_early(void) {
    static const size_t BYTES[] = {0, 8, 200000};
    for (Collective collective = BARRIER; collective < COLLECTIVES; collective++)
        for (size_t i = 0; i < LENGTH(BYTES); i++)
            for (int late = 0; late < size; late++)
                check_all_wait_for(late, collective, BYTES[i]);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(values_expose_order),
                                 CASE(sizes),
                                 CASE(roots),
                                 CASE(outstanding),
                                 CASE(small_behind_large),
                                 CASE(ragged),
                                 CASE(nobody_leaves_early)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
