/* Rank 1 puts a socket of its own on the numbers of the library's connections, and sends a message. */
#include <mpi.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

int main(void) {
    int rank, pair[2];
    char byte = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Sendrecv_replace(&byte, 1, MPI_CHAR, !rank, 0, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 0) {
        MPI_Recv(&byte, 1, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        return MPI_Finalize();
    }
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair);
    for (int number = 3; number < 256; number++) {
        struct sockaddr_storage peer;
        if (!getpeername(number, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}) && peer.ss_family != AF_UNIX)
            dup2(pair[0], number);
    }
    MPI_Send(&byte, 1, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
    sleep(1);
    puts(read(pair[1], &byte, 1) > 0 ? "BUG: the library wrote to the program's socket" : "held");
    return 1;
}
