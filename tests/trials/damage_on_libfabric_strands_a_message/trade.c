/* Trades blocks until the file `stop` exists. Rank 0 prints a line for each round. Errors are fatal. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    int rank, size, stop = 0, most = 200000;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    char *in = calloc(size, most), *out = calloc(size, most), *mail = malloc(1 << 20);
    for (int round = 0; !stop; round++) {
        int bytes = 1 + round * 77773L % most;
        MPI_Request request;
        MPI_Ialltoall(in, bytes, MPI_BYTE, out, bytes, MPI_BYTE, MPI_COMM_WORLD, &request);
        for (int step = 1; step < size; step++)
            MPI_Sendrecv(in, (step + rank + round) * 77773 % (1000 << step % 11), MPI_BYTE, (rank + step) % size, 0,
                         mail, 1 << 20, MPI_BYTE, (rank + size - step) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        if (rank == 0) printf("round %d\n", round), fflush(stdout), stop = !access("stop", F_OK);
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
