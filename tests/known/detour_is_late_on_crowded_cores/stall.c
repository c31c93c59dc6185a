#include "check.h"

enum { BLOCK_BYTES = 100000, LASTS_S = 30, PROMISED_S = 10 };

static void transposes(void) {
    char *out = guarded(size * BLOCK_BYTES), *in = guarded(size * BLOCK_BYTES);
    double end_s = MPI_Wtime() + LASTS_S;
    for (int is_over = false; !is_over;) {
        double began_s = MPI_Wtime();
        MPI_Alltoall(out, BLOCK_BYTES, MPI_BYTE, in, BLOCK_BYTES, MPI_BYTE, WORLD);
        is_over = began_s > end_s;
        MPI_Allreduce(MPI_IN_PLACE, &is_over, 1, MPI_INT, MPI_MAX, WORLD);
        CHECK(MPI_Wtime() - began_s <= PROMISED_S, "a call took %.1f s", MPI_Wtime() - began_s);
        fclose(fopen(getenv("READY"), "w"));
    }
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(transposes)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
