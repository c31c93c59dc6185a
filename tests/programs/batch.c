/* Under tests/batch/starter, the last node loses its task, which has the node's launcher and ranks. */
#include "check.h"
#include <signal.h>

static bool is_on_last_node(void) {
    const char *host = getenv("PBS_TASK_HOST");
    return host && strcmp(host, "c") == 0;
}

static void hit_node(int signal) {
    kill(atoi(getenv("PBS_TASK_PID")), signal);
    raise(signal);
}

static void sum(void) {
    int ranks = 1;
    MPI_Allreduce(MPI_IN_PLACE, &ranks, 1, MPI_INT, MPI_SUM, WORLD);
    CHECK(ranks == size, "%d ranks", ranks);
}

/* The argument is the signal. */
static void outlived(void) {
    MPI_Comm rest;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (is_on_last_node())
        hit_node(argument);
    CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS, "the node took part");
    CHECK(MPIX_Comm_shrink(WORLD, &rest) == MPI_SUCCESS, "no recovery");
    MPI_Comm_size(rest, &size);
}

static void die(void) { hit_node(SIGKILL); }

/* It might have had results to write. */
static void lost_after_finalize(void) {
    if (is_on_last_node())
        atexit(die);
}

static void aborted(void) {
    if (is_on_last_node())
        MPI_Abort(WORLD, 7);
    MPI_Barrier(WORLD);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(sum), CASE(outlived), CASE(lost_after_finalize), CASE(aborted)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
