/* Every rank sends to every other, again and again for 26 seconds. */
#include <mpi.h>
#include <stdlib.h>

enum { BYTES = 20000 };

int main(int argc, char **argv) {
    int size, goes_on = 1;
    MPI_Init(&argc, &argv);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    char *sent = calloc(size, BYTES), *received = calloc(size, BYTES);
    MPI_Request *requests = calloc(2 * size, sizeof *requests);
    double start = MPI_Wtime();
    while (goes_on) {
        for (int peer = 0; peer < size; peer++) {
            MPI_Irecv(received + peer * BYTES, BYTES, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &requests[peer]);
            MPI_Isend(sent + peer * BYTES, BYTES, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &requests[size + peer]);
        }
        MPI_Waitall(2 * size, requests, MPI_STATUSES_IGNORE);
        goes_on = MPI_Wtime() - start < 26;
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
