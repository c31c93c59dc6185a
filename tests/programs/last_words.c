/* Saves step 1, or says that it has resumed there. Then it ends as ENDING says.
 * With LAUNCHER, it sends SIGTERM to that process or else itself, and stops when the signal comes back. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile sig_atomic_t is_asked_to_end;

static void note_request(int number) {
    is_asked_to_end = number;
}

static int run_pass(void *step) {
    MPIX_Checkpoint_protect("step", step, 1, MPI_INT);
    if (*(int *)step)
        fputs("resumed\n", stderr);
    else
        *(int *)step = 1, MPIX_Checkpoint_commit();
    if (getenv("LAUNCHER")) {
        signal(SIGTERM, note_request);
        MPI_Barrier(MPI_COMM_WORLD);
        kill(atoi(getenv("LAUNCHER")) ? atoi(getenv("LAUNCHER")) : getpid(), SIGTERM);
        while (!is_asked_to_end)
            usleep(1000);
    }
    return MPIX_Checkpoint_wait();
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(run_pass, &(int){0});
    const char *ending = getenv("ENDING") ? getenv("ENDING") : "";
    while (strcmp(ending, "never") == 0)
        puts("ready"), fflush(stdout), pause();
    MPI_Finalize();
    if (strcmp(ending, "crash") == 0)
        raise(SIGKILL);
    puts("result");
    return strcmp(ending, "fail") == 0;
}
