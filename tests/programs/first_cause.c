/* Rank 1 raises the signal that the argument names, or exits with its negative. With 0, all agree for ever. Errors are fatal. */
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    int rank, ending = atoi(argv[1]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    while (ending == 0)
        MPIX_Comm_agree(MPI_COMM_WORLD, &(int){1});
    if (rank == 1 && ending < 0)
        exit(-ending);
    if (rank == 1)
        raise(ending);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
