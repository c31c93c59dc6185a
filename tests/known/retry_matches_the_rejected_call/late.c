/* All make two communicators in a row. Rank 3 gives the first call no group, so that one must fail everywhere. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Comm made;
    MPI_Group all;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_group(MPI_COMM_WORLD, &all);
    MPI_Barrier(MPI_COMM_WORLD);
    int error = MPI_Comm_create_from_group(rank == 3 ? MPI_GROUP_NULL : all, "tide", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
    if (rank == 0) puts(error ? "fine" : "BUG: the first call succeeded, with rank 3's second"), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 0);
    MPI_Comm_create_from_group(all, "tide", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
    sleep(60);
}
