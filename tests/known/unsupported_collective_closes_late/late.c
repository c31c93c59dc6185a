/* Rank 1 makes a collective that is not supported, and computes. Rank 0 is in a barrier. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Win window;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == 1) {
        MPI_Win_create(NULL, 0, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
        sleep(13);
    }
    double start = MPI_Wtime();
    int error = MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0)
        puts(error && MPI_Wtime() - start < 10 ? "held" : "BUG: no error within 10 s");
    MPI_Finalize();
}
