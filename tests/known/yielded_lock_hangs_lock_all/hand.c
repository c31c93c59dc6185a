/* Rank 3 locks ranks 0, 1 and 2 in order, hand over hand. Rank 2 reads ranks 0 and 1 under MPI_Win_lock_all.
 * With an argument, rank 2 begins only when rank 3 is done. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, values[2], *part;
    MPI_Win window;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(16, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &part, &window);
    if (rank == 3) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window), puts("started"), fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 3) {
        sleep(1);
        for (int target = 0; target < 3; target++) {
            MPI_Put(&rank, 1, MPI_INT, target, 0, 1, MPI_INT, window);
            if (target < 2) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target + 1, 0, window);
            MPI_Win_unlock(target, window);
        }
    }
    if (argc > 1) MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 2) {
        MPI_Win_lock_all(0, window);
        for (int target = 0; target < 2; target++) MPI_Get(&values[target], 1, MPI_INT, target, 0, 1, MPI_INT, window);
        MPI_Win_unlock_all(window);
    }
    MPI_Win_free(&window);
    if (rank == 3) puts("ended");
    return MPI_Finalize();
}
