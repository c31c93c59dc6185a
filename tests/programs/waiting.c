/* What a wait costs. */
#include "check.h"

static double processor_seconds(void) {
    struct timespec used;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
    return used.tv_sec + used.tv_nsec * 1e-9;
}

/* Each wait is for another node, or for a leader that waits for one. None is long enough for the caller to park. */
static void leaves_the_core_free(void) {
    double start = MPI_Wtime(), used = processor_seconds();
    for (int step = 0; step < 300; step++) {
        int mine = step + rank, least, heard, across = (rank + size / 2) % size;
        MPI_Allreduce(&mine, &least, 1, MPI_INT, MPI_MIN, WORLD);
        MPI_Sendrecv(&mine, 1, MPI_INT, across, 0, &heard, 1, MPI_INT, across, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(least == step && heard == step + across, "step %d gave %d and %d", step, least, heard);
    }
    double share = (processor_seconds() - used) / (MPI_Wtime() - start);
    CHECK(share < 0.5, "waiting took %.0f%% of a core", 100 * share);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(leaves_the_core_free)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
