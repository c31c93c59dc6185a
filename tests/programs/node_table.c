/* A resilient model whose nodes each have a table, which their first rank protects. It stops at step STOP.
 * Its argument says what the other ranks do: `omit` the name, give it a `zero` count, or protect a table of their own `late`.
 * In that last case the nodes play no part, and the even ranks stand for the first ones. */
#include "check.h"

static const char *others;

static int model(void *unused) {
    int step = 0, table = 0, local;
    MPI_Comm node;
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_rank(node, &local);
    MPI_Comm_rank(WORLD, &rank);
    local = strcmp(others, "late") ? local : rank % 2;
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (local == 0 || !strcmp(others, "zero"))
        MPIX_Checkpoint_protect("table", &table, local == 0, MPI_INT);
    for (; step < atoi(getenv("STOP")); MPIX_Checkpoint_commit()) {
        if (++step > 2 && local > 0 && !strcmp(others, "late"))
            MPIX_Checkpoint_protect("table", &table, 1, MPI_INT);
        table += local == 0;
    }
    CHECK(local > 0 || table == step, "the table has counted %d of %d steps", table, step);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    others = argv[1];
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
