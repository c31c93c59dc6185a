/* Jobs that end under the default handler. `argument` is the rank at fault. */
#include <signal.h>

#include "check.h"

static void step(void) {
    double mine = rank, least;
    MPI_Allreduce(&mine, &least, 1, MPI_DOUBLE, MPI_MIN, WORLD);
}

static void endless(void) {
    for (;;)
        step();
}

static void one_rank_dies(void) {
    step();
    if (rank == argument) {
        MPI_Send(&rank, 1, MPI_INT, 0, 77, WORLD);
        raise(SIGKILL);
    }
    step();
}

static void one_rank_calls_another_collective(void) {
    step();
    if (rank == argument)
        MPI_Barrier(WORLD);
    step();
}

static void all_make_an_unsupported_call(void) {
    char port[MPI_MAX_PORT_NAME];
    step();
    MPI_Open_port(MPI_INFO_NULL, port);
}

static void all_abort(void) {
    step();
    MPI_Abort(WORLD, 42);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(endless), CASE(one_rank_dies), CASE(one_rank_calls_another_collective),
                          CASE(all_make_an_unsupported_call), CASE(all_abort)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
