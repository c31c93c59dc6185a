/* Both ranks free a window in an exit handler, and rank 1 first reads rank 0's part. With an argument, a barrier comes before the exit. */
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>

static MPI_Win window;
static int seven = 7;

static void finish(void) {
    MPI_Win_free(&window);
    MPI_Finalize();
}

int main(int argc, char **argv) {
    int rank, got = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_create(&seven, sizeof seven, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    atexit(finish);
    if (rank == 1) {
        sleep(1);
        MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
        MPI_Get(&got, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
        MPI_Win_unlock(0, window);
    }
    if (argc > 1)
        MPI_Barrier(MPI_COMM_WORLD);
    return rank == 1 && got != 7;
}
