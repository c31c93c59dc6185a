#include "node_memory.h"

enum { RANK_BYTES = 8 << 20, BUDGET_KIB = 256 << 10 };

/* The argument says how many transposes. */
static void in_flight(void) {
    MPI_Comm comms[argument];
    MPI_Request requests[argument];
    char *out = guarded(RANK_BYTES);
    int block = RANK_BYTES / size;
    for (int i = 0; i < argument; i++)
        MPI_Comm_dup(WORLD, &comms[i]);
    for (int i = 0; i < argument; i++)
        MPI_Ialltoall(out, block, MPI_BYTE, guarded(RANK_BYTES), block, MPI_BYTE, comms[i], &requests[i]);
    long most_kib = 0;
    for (int is_done = false; !is_done; MPI_Testall(argument, requests, &is_done, MPI_STATUSES_IGNORE)) {
        long kib = shared_kib();
        most_kib = kib > most_kib ? kib : most_kib;
    }
    CHECK(most_kib <= BUDGET_KIB, "the node has held %ld MiB", most_kib >> 10);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(in_flight)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
