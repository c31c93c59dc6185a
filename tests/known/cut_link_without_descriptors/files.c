/* On three nodes of two, rank 3 waits for a message from rank 5, which computes. Neither has a connection that it could give up,
 * and the link between their nodes is cut. With the argument `none`, the ranks of those nodes have used up their descriptors. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { PER_NODE = 2, RECEIVER = 3, SENDER = 5, COMPUTING_S = 20 };

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == RECEIVER) fclose(fopen(getenv("READY"), "w"));
    while (rank >= PER_NODE && strcmp(argv[1], "none") == 0 && open("/dev/null", O_RDONLY) >= 0) {}
    if (rank == SENDER) sleep(COMPUTING_S), MPI_Send(NULL, 0, MPI_BYTE, RECEIVER, 0, MPI_COMM_WORLD);
    if (rank != RECEIVER) sleep(60);
    int error = MPI_Recv(NULL, 0, MPI_BYTE, SENDER, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    printf("%s %.2f\n", error ? "error" : "success", now.tv_sec + now.tv_nsec * 1e-9), fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 0);
}
