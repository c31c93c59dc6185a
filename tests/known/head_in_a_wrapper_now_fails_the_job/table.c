#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Finalize();
    for (int row = 0; rank == 0 && row < 100000; row++) printf("row %d\n", row);
    return 0;
}
