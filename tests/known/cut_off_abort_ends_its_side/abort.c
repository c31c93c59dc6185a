/* Ranks 3 and 4 are cut off, and the others shrink without them. Then rank 3 aborts, which must not end rank 4. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { SHRUNK_S = 4, ABORTED_S = 8 };

int main(int argc, char **argv) {
    int rank;
    MPI_Comm rest;
    setlinebuf(stdout);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    while (MPI_Barrier(MPI_COMM_WORLD) == MPI_SUCCESS)
        usleep(10000);
    if (rank < 3 && MPIX_Comm_shrink(MPI_COMM_WORLD, &rest) == MPI_SUCCESS)
        puts("went on");
    sleep(SHRUNK_S);
    if (rank == 3) {
        puts("aborting");
        MPI_Abort(MPI_COMM_WORLD, 1);
    }
    sleep(ABORTED_S);
    if (rank == 4)
        puts("held");
    MPI_Finalize();
}
