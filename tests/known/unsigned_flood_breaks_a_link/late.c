#include "check.h"

enum { BYTES = 100000 };

static void exchange(void) {
    fclose(fopen(getenv("READY"), "w"));
    sleep(3);
    int peer = (rank + size / 2) % size;
    MPI_Sendrecv_replace(guarded(BYTES), BYTES, MPI_BYTE, peer, 0, peer, 0, WORLD, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(exchange)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
