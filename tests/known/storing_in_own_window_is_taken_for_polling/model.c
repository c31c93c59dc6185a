/* Ranks 0 and 1 each store a value in their own part, under the lock that MPI asks for, and put it to the other. They read nothing. */
#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    long *own;
    MPI_Win window;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &own, &window);
    for (long step = 0; step < 170; step++, usleep(rank < 2 ? 100000 : 30000)) {
        if (rank == 2)
            continue;
        if (argc == 1) {
            MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, window);
            own[0] = step;
            MPI_Win_unlock(rank, window);
        }
        MPI_Win_lock(MPI_LOCK_SHARED, 1 - rank, 0, window);
        MPI_Put(&step, 1, MPI_LONG, 1 - rank, 1, 1, MPI_LONG, window);
        MPI_Win_unlock(1 - rank, window);
    }
    MPI_Win_free(&window);
    return MPI_Finalize();
}
