/* The ranks of node 2 (or of the node that is named) keep the link into node 1 full. Then rank 0 sends to node 1 across a fault. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char data[1 << 20];
int main(int argc, char **argv) {
    int rank, size, filler = argc > 1 ? atoi(argv[1]) : 2;
    MPI_Comm pair;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int each = size / 3, node = rank / each, place = rank % each, is_member = node == 1 || (place ? node == filler : node == 0);
    MPI_Comm_split(MPI_COMM_WORLD, is_member ? place : MPI_UNDEFINED, node == 1, &pair);
    if (is_member && place == 0) {
        MPI_Sendrecv_replace(data, 100000, MPI_CHAR, !node, 0, !node, 0, pair, MPI_STATUS_IGNORE);
        sleep(6);
        if (node == 0)
            fclose(fopen(getenv("READY"), "w"));
        sleep(2);
        if (node == 0) {
            MPI_Send(data, 100000, MPI_CHAR, 1, 0, pair);
            MPI_Recv(data, 1, MPI_CHAR, 1, 0, pair, MPI_STATUS_IGNORE);
            pause();
        }
        double start = MPI_Wtime();
        int code = MPI_Recv(data, 100000, MPI_CHAR, 0, 0, pair, MPI_STATUS_IGNORE);
        printf("%s after %.0f s\n", code ? "error" : "success", MPI_Wtime() - start);
        fflush(stdout);
        MPI_Abort(MPI_COMM_WORLD, 0);
    }
    for (int code = 0; is_member && !code;)
        code = node == 1 ? MPI_Recv(data, sizeof data, MPI_CHAR, 0, 0, pair, MPI_STATUS_IGNORE) : MPI_Send(data, sizeof data, MPI_CHAR, 1, 0, pair);
    pause();
}
