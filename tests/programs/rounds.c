/* A model in the resilient loop that rests wherever its calls are to be counted: after its protect, and after a commit.
 *
 * As it comes to rest, each rank prints the place, its rank, its process and its keeper's. SIGUSR1 sends it on. */
#define _GNU_SOURCE
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static sigset_t cue;

static void rest(const char *place) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    dprintf(STDOUT_FILENO, "%s %d %d %d\n", place, rank, getpid(), getppid());
    sigwait(&cue, &(int){0});
}

static int model(void *unused) {
    (void)unused;
    int step = 0;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    rest(step ? "restored" : "begun");
    step++;
    MPIX_Checkpoint_commit();
    MPIX_Checkpoint_wait();
    rest("confirmed");
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    sigaddset(&cue, SIGUSR1);
    sigprocmask(SIG_BLOCK, &cue, NULL);
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
