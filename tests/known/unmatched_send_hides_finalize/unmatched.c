/* Rank 0 finalizes with a request that nothing matches, and rank 1 waits for it. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
static char data[4 << 20];
int main(int argc, char **argv) {
    int rank, is_sender = strcmp(argv[1], "send") == 0;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        if (is_sender) MPI_Isend(data, sizeof data, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request);
        else MPI_Irecv(data, 1, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request);
        MPI_Request_free(&request);
    } else {
        puts("waiting"), fflush(stdout);
        int code = is_sender ? MPI_Recv(data, 1, MPI_CHAR, 0, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
                             : MPI_Ssend(data, 1, MPI_CHAR, 0, 7, MPI_COMM_WORLD);
        puts(code ? "error" : "success");
    }
    return MPI_Finalize();
}
