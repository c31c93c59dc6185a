/* Every rank sends to every other until that fails. Then all shrink once. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { BYTES = 300000 };

int main(int argc, char **argv) {
    static char sent[BYTES], got[BYTES];
    int rank, size, left, error = MPI_SUCCESS;
    MPI_Comm survivors;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    while (!error) {
        MPI_Request send;
        for (int peer = 0; peer < size; peer++)
            if (MPI_Isend(sent, BYTES, MPI_BYTE, peer, 0, WORLD, &send) == MPI_SUCCESS)
                MPI_Request_free(&send);
        for (int peer = 0; peer < size && !error; peer++)
            error = MPI_Recv(got, BYTES, MPI_BYTE, peer, 0, WORLD, MPI_STATUS_IGNORE);
        error = error ?: MPI_Barrier(WORLD);
        usleep(20000);
    }
    MPIX_Comm_revoke(WORLD);
    if (MPIX_Comm_shrink(WORLD, &survivors) != MPI_SUCCESS)
        return 1;
    MPI_Comm_size(survivors, &left);
    if (rank == 0)
        puts(left == size ? "BUG: the shrink kept a node that can exchange data with nobody" : "held");
    fflush(stdout);
    MPI_Abort(survivors, 3);
}
