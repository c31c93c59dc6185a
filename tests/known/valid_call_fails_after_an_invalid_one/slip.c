/* An invalid call that nobody waits for is ignored. Then all ranks make a valid one. */
#include <mpi.h>
#include <stdio.h>

static int slip_and_go_on(void) {
    MPI_Comm made;
    MPI_Group all;
    MPI_Comm_group(MPI_COMM_WORLD, &all);
    MPI_Comm_create_from_group(MPI_GROUP_NULL, "label", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
    return MPI_Comm_create_from_group(all, "label", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    int error = slip_and_go_on();
    if (rank == 0)
        puts(error ? "BUG: the valid call failed" : "held");
    MPI_Finalize();
}
