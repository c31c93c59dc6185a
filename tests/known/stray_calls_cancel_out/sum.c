/* Rank 0 gives its first round no communicator, ignores the error, and goes on to its second. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, sum = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    int round = rank == 0 ? 2 : 1;

    /* Rank 1's is no round of the world's. */
    MPI_Allreduce(&round, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_NULL);
    int error = MPI_Allreduce(&round, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 1)
        puts(error == MPI_SUCCESS ? "BUG: the first sum took another rank's second" : "held");
    MPI_Finalize();
}
