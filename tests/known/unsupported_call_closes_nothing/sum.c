/* Rank 1 calls an unsupported collective where rank 0 sums, and ignores the error. */
#include <mpi.h>
#include <stdio.h>

int main(void) {
    int rank, value = 1, sum;
    MPI_Win window;
    MPI_Init(NULL, NULL);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) MPI_Win_create(&value, sizeof value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    int code = MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) puts(code ? "held" : "BUG: the first call of one rank was matched with the second of the other");
    MPI_Finalize();
}
