/* Rank 1 dies. Rank 0 rebuilds, and dies as soon as that has succeeded. The spare should then be on its own in the new group. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, is_replacement;
    MPI_Comm next;
    MPI_Init(&argc, &argv);
    setlinebuf(stdout);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_replacement);
    if (is_replacement) {
        puts("the spare has joined");
        MPIX_Comm_shrink(MPI_COMM_WORLD, &next);
        return MPI_Finalize();
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (MPIX_Comm_rebuild(MPI_COMM_WORLD, &next) == MPI_SUCCESS) puts("rebuilt");
    }
    raise(SIGKILL);
}
