/* Rank 0 ends 2 s after the other. */
#include <mpi.h>
#include <unistd.h>

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Finalize();
    sleep(rank == 0 ? 2 : 0);
    return 0;
}
