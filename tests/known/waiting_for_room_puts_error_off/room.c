/* Rank 0, which may open very few files, sends to every other rank after the fault. Only the last of them answers. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
static char data[4000];
int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm other, last;
    MPI_Comm_dup(MPI_COMM_WORLD, &other);
    MPI_Comm_dup(MPI_COMM_WORLD, &last);
    if (rank == 0) {
        /* A folder, since that takes no descriptor. */
        mkdir(getenv("READY"), 0700);
        sleep(2);
        double start = MPI_Wtime();
        MPI_Request requests[size];
        for (int peer = 1; peer < size; peer++)
            MPI_Isend(data, sizeof data, MPI_CHAR, peer, 0, peer == size - 1 ? last : other, requests + peer);
        int code = MPI_Recv(data, 1, MPI_CHAR, size - 1, 0, last, MPI_STATUS_IGNORE);
        printf("%s after %.0f s\n", code ? "error" : "success", MPI_Wtime() - start);
        fflush(stdout);
        MPI_Abort(MPI_COMM_WORLD, 0);
    }
    if (!MPI_Recv(data, sizeof data, MPI_CHAR, 0, 0, rank == size - 1 ? last : other, MPI_STATUS_IGNORE) && rank == size - 1)
        MPI_Send(data, 1, MPI_CHAR, 0, 0, last);
    pause();
}
