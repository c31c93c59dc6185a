/* Six rounds of recovery, while no TCP passes between the two halves of the job. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, sent[4] = {0}, received[4], round;
    MPI_Comm comm = MPI_COMM_WORLD;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(comm, &rank);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    for (round = 1; round <= 6; round++) {
        while (MPI_Alltoall(sent, 1, MPI_INT, received, 1, MPI_INT, comm) == MPI_SUCCESS)
            ;
        MPIX_Comm_revoke(comm);
        if (MPIX_Comm_shrink(comm, &comm) != MPI_SUCCESS)
            break;
    }
    if (rank == 0 && round <= 6)
        printf("BUG: shrink %d was refused\n", round);
    else if (rank == 0)
        puts("held");
    MPI_Finalize();
}
