/* What checkpoints cost the main job, and how soon it steps again after a fault.
 * usage: checkpoints [MIB=48] [SECONDS=2] [ROUNDS=4] [TRANSPOSE_MIB=48]
 *
 * A leg is one nonblocking transpose with 500 steps beside it; a step is a stencil, a halo and an allreduce. Each round times
 * about SECONDS of legs without a commit, and then as many with one. `cost` is the difference, as a share of 10 s.
 * With ROUNDS=0 it commits once, and steps until a fault has come. It then prints when it could step again, by the clock on which `shoal run` reports its faults. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { STEPS = 500, SIDE = 160, SWEEPS = 6, HALO_WORDS = 512 };

static int rank, size, state_bytes, block_bytes, rounds;
static double seconds, level[2][SIDE][SIDE];
static char *state, *outgoing, *incoming;

static double slowest(double own) {
    MPI_Allreduce(MPI_IN_PLACE, &own, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    return own;
}

static double time_legs(int legs) {
    double began_s = MPI_Wtime();
    for (int leg = 0; leg < legs; leg++) {
        MPI_Request transpose;
        MPI_Ialltoall(outgoing, block_bytes, MPI_BYTE, incoming, block_bytes, MPI_BYTE, MPI_COMM_WORLD,
                      &transpose);
        for (int step = 0; step < STEPS; step++) {
            for (int sweep = 0; sweep < SWEEPS; sweep++) {
                double (*from)[SIDE] = level[sweep % 2], (*to)[SIDE] = level[1 - sweep % 2];
                for (int y = 1; y < SIDE - 1; y++)
                    for (int x = 1; x < SIDE - 1; x++)
                        to[y][x] = 0.2 * (from[y - 1][x] + from[y + 1][x] + from[y][x - 1] + from[y][x + 1]);
            }
            MPI_Sendrecv_replace(level, HALO_WORDS, MPI_DOUBLE, (rank + 1) % size, 0,
                                 (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            slowest(level[0][1][1]);
        }
        MPI_Wait(&transpose, MPI_STATUS_IGNORE);
    }
    return slowest(MPI_Wtime() - began_s);
}

static void time_recovery(void) {
    if (state[0] == 0) {
        memset(state, 1 + rank % 100, state_bytes);
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_wait();
        for (;;)
            time_legs(1);
    }
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    double back_s = slowest(now.tv_sec + 1e-9 * now.tv_nsec);
    if (state[0] != 1 + rank % 100 || memcmp(state, state + 1, state_bytes - 1) != 0)
        MPI_Abort(MPI_COMM_WORLD, 1);
    if (rank == 0)
        printf("stepping again at %.6f\n", back_s);
}

static void time_commits(void) {
    /* The first two commits map their memory. */
    MPIX_Checkpoint_commit();
    MPIX_Checkpoint_commit();
    MPIX_Checkpoint_wait();
    time_legs(1);
    int legs = 1 + (int)(seconds / time_legs(1));
    double without_s = 0, with_s = 0, call_s = 0;
    for (int round = 0; round < rounds; round++) {
        without_s += time_legs(legs);
        double began_s = MPI_Wtime();
        MPIX_Checkpoint_commit();
        call_s += slowest(MPI_Wtime() - began_s);
        time_legs(legs);
        MPIX_Checkpoint_wait();
        with_s += slowest(MPI_Wtime() - began_s);
    }
    if (rank == 0)
        printf("commit cost_percent=%.2f call_ms=%.1f leg_ms=%.0f\n", 10 * (with_s - without_s) / rounds,
               1e3 * call_s / rounds, 1e3 * without_s / rounds / legs);
}

static int run_pass(void *unused) {
    (void)unused;
    MPIX_Checkpoint_protect("state", state, state_bytes, MPI_BYTE);
    MPI_Barrier(MPI_COMM_WORLD);
    rounds ? time_commits() : time_recovery();
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    setenv("SHOAL_COMPRESSION", "off", 0); /* constant data would hardly load the link */
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    state_bytes = (argc > 1 ? atof(argv[1]) : 48) * (1 << 20);
    seconds = argc > 2 ? atof(argv[2]) : 2;
    rounds = argc > 3 ? atoi(argv[3]) : 4;
    block_bytes = (argc > 4 ? atof(argv[4]) : 48) * (1 << 20) / size;
    state = calloc(1, state_bytes), outgoing = calloc(size, block_bytes), incoming = calloc(size, block_bytes);
    MPIX_Run_resilient(run_pass, NULL);
    return MPI_Finalize();
}
