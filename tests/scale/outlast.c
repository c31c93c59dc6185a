/* A resilient job that loses some ranks after its second commit, and must end on the right state.
 * usage: outlast FIRST_LOST_RANK COUNT
 *
 * Those ranks freeze together with their keepers, as a lost machine would. Each rank's state depends on its variable TILE,
 * which must hold its first rank, so a spare has to be given that too. Rank 0 says when it has begun, committed and ended. */
#include <mpi.h>
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { STEPS = 4, LOSING_STEP = 2 };

static int rank, size, first_lost, lost;

static void note(const char *event, int step) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (rank == 0)
        printf("%ld.%03ld %s %d\n", (long)now.tv_sec, now.tv_nsec / 1000000, event, step);
}

static int model(void *tile) {
    static int step;
    static long long state;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("state", &state, 1, MPI_LONG_LONG);
    int is_first_pass = step == 0;
    note("began at step", step);
    while (step < STEPS) {
        if (is_first_pass && step == LOSING_STEP && rank >= first_lost && rank < first_lost + lost)
            kill(getppid(), SIGSTOP), raise(SIGSTOP);
        long long own = atoll(tile), all;
        MPI_Allreduce(&own, &all, 1, MPI_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
        state += all + own, step++;
        MPIX_Checkpoint_commit();
        MPIX_Checkpoint_wait();
        note("committed step", step);
    }
    int is_right = state == STEPS * (size * (size - 1LL) / 2 + rank), are_right;
    MPI_Allreduce(&is_right, &are_right, 1, MPI_INT, MPI_LAND, MPI_COMM_WORLD);
    if (!are_right || is_first_pass)
        MPI_Abort(MPI_COMM_WORLD, 3);
    note("recovered, and is right at step", step);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    if (argc != 3 || !getenv("TILE"))
        return fputs("usage: TILE=RANK outlast FIRST_LOST_RANK COUNT\n", stderr), 2;
    first_lost = atoi(argv[1]), lost = atoi(argv[2]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPIX_Run_resilient(model, getenv("TILE"));
    return MPI_Finalize();
}
