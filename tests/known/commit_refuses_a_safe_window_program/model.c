/* No access can reach `level` before its owner has protected it, in any of these ways. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#define WORLD MPI_COMM_WORLD
static int model(void *way) {
    static long level, table = 1, one = 1;
    int rank;
    MPI_Win levels, tables;
    MPI_Comm_rank(WORLD, &rank);
    MPI_Win_create(&level, 8, 8, MPI_INFO_NULL, WORLD, &levels);
    MPI_Win_create(&table, 8, 8, MPI_INFO_NULL, WORLD, &tables);
    MPIX_Checkpoint_protect("level", &level, 1, MPI_LONG);
    if (!strcmp(way, "messages")) /* The neighbour says that it is ready. */
        MPI_Sendrecv(NULL, 0, MPI_INT, !rank, 0, NULL, 0, MPI_INT, !rank, 0, WORLD, MPI_STATUS_IGNORE);
    if (!strcmp(way, "table")) { /* A constant is read from another window, which is not protected. The barrier follows. */
        MPI_Win_lock(MPI_LOCK_SHARED, !rank, 0, tables);
        MPI_Get(&one, 1, MPI_LONG, !rank, 0, 1, MPI_LONG, tables);
        MPI_Win_unlock(!rank, tables);
    }
    if (!strcmp(way, "table") || !strcmp(way, "barrier")) MPI_Barrier(WORLD);
    for (int step = 0, fences = !strcmp(way, "fence"); step < 5; step++) {
        fences ? MPI_Win_fence(MPI_MODE_NOPRECEDE, levels) : MPI_Win_lock(MPI_LOCK_SHARED, !rank, 0, levels);
        MPI_Accumulate(&one, 1, MPI_LONG, !rank, 0, 1, MPI_LONG, MPI_SUM, levels);
        fences ? MPI_Win_fence(MPI_MODE_NOSUCCEED, levels) : MPI_Win_unlock(!rank, levels);
        MPIX_Checkpoint_commit();
    }
    MPI_Win_free(&levels), MPI_Win_free(&tables);
    if (rank == 0) printf("level %ld\n", level);
    return MPI_SUCCESS;
}
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, argv[1]);
    return MPI_Finalize();
}
