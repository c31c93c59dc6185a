/* hasty HAS_BARRIER */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { ROUNDS = 1000 };

int main(int argc, char **argv) {
    int rank;
    MPI_Comm half, joint, none;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
    for (int round = 0; round < ROUNDS; round++) {
        if (MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 2, &joint) != MPI_SUCCESS) {
            printf("BUG: the valid call of round %d failed\n", round);
            MPI_Abort(MPI_COMM_WORLD, 1);
        }
        if (atoi(argv[1]))
            MPI_Barrier(MPI_COMM_WORLD);
        MPI_Intercomm_create(joint, 0, MPI_COMM_WORLD, 0, 1, &none);
        MPI_Comm_free(&joint);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    puts("held");
    return MPI_Finalize();
}
