/* Rank 1 exits with a long receive pending. Its exit handler frees that request while the message is arriving. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { BYTES = 16 << 20, DATA = 0, CUE };

static char buffer[BYTES];
static MPI_Request request;
static MPI_Comm comm;

static void handler(void) {
    MPI_Sendrecv(NULL, 0, MPI_CHAR, 0, CUE, NULL, 0, MPI_CHAR, 0, CUE, comm, MPI_STATUS_IGNORE);
    MPI_Request_free(&request);
    MPI_Comm_disconnect(&comm);
    puts(memchr(buffer, 0, BYTES) ? "a gap" : "the data");
    MPI_Finalize();
}

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Comm_rank(comm, &rank);
    if (rank == 1) {
        MPI_Irecv(buffer, BYTES, MPI_CHAR, 0, DATA, comm, &request);
        atexit(handler);
        exit(0);
    }
    memset(buffer, 1, BYTES);
    MPI_Recv(NULL, 0, MPI_CHAR, 1, CUE, comm, MPI_STATUS_IGNORE);
    MPI_Isend(buffer, BYTES, MPI_CHAR, 1, DATA, comm, &request);
    MPI_Send(NULL, 0, MPI_CHAR, 1, CUE, comm);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Comm_disconnect(&comm);
    return MPI_Finalize();
}
