/* For 14 s, rank 0 counts in its own part of a window while the others compute. Nobody waits for anybody. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank, one = 1, *part;
    MPI_Win window;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(sizeof *part, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &part, &window);
    *part = 0;
    if (rank) sleep(14);
    for (int task = 0; rank == 0 && task < 14; task++) {
        sleep(1);
        MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, window);
        MPI_Accumulate(&one, 1, MPI_INT, 0, 0, 1, MPI_INT, MPI_SUM, window);
        MPI_Win_unlock(0, window);
    }
    if (rank == 0) printf("counted %d\n", *part);
    MPI_Win_free(&window);
    return MPI_Finalize();
}
