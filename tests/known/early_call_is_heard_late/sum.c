/* Rank 0 sums on a duplicate before it has waited for it, and then computes for 12 s. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, sum;
    MPI_Comm comm;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_idup(MPI_COMM_WORLD, &comm, &request);
    if (rank == 1)
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    double start = MPI_Wtime();
    if (MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, comm) == MPI_SUCCESS)
        MPI_Abort(MPI_COMM_WORLD, 2);
    double seconds = MPI_Wtime() - start;
    if (rank == 0) {
        sleep(12);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else {
        printf("%s: the error came after %.1f s\n", seconds > 10 ? "BUG" : "held", seconds);
    }
    MPI_Finalize();
}
