/* Rank 0 hears that the others have finalized before it does so itself. */
#include <mpi.h>
#include <stddef.h>

int main(void) {
    int rank;
    MPI_Group all;
    MPI_Comm comm;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_group(MPI_COMM_WORLD, &all);
    if (rank == 0 && MPI_Comm_create_from_group(all, "late", MPI_INFO_NULL, MPI_ERRORS_RETURN, &comm) == MPI_SUCCESS)
        return 1;
    return MPI_Finalize();
}
