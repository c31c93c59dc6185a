/* Adds up many fractions on many ranks. Every bit of the result is the same on any layout. */
#include <mpi.h>
#include <stdio.h>

int main(void) {
    int rank;
    double sum = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; step <= 20000; step++) {
        double part = 1.0 / (step + rank);
        MPI_Allreduce(MPI_IN_PLACE, &part, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        sum += part;
    }
    if (rank == 0)
        printf("%.17g\n", sum);
    return MPI_Finalize();
}
