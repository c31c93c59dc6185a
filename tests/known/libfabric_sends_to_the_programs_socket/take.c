/* Rank 0 puts a socket of its own on each number that has one of libfabric's connections, and says if anything is sent to it. */
#include <mpi.h>
#include <netinet/in.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank, own[2];
    char byte = 0;
    MPI_Request request;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int i = 0; i < 100; i++)
        MPI_Barrier(MPI_COMM_WORLD);
    if (rank != 0)
        pause();
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, own);
    for (int number = 3; number < 1024; number++) {
        struct sockaddr_in peer;
        if (!getpeername(number, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}) && peer.sin_family == AF_INET)
            dup2(own[0], number);
    }
    MPI_Isend(&byte, 1, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request);
    sleep(1);
    puts(read(own[1], &byte, 1) == 1 ? "written" : "untouched");
    MPI_Abort(MPI_COMM_WORLD, 1);
}
