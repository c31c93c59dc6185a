/* Rank 0 puts a socket of its own on one of libfabric's connections, and says if anything is sent to it.
   It does so from inside `send`, just where a signal could come. With CONTROL=1 it does so before the call. */
#include <mpi.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int own[2];

static void take(int number) {
    struct sockaddr_in peer;
    if (own[0] && !getpeername(number, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}) && peer.sin_family == AF_INET)
        dup2(own[0], number);
}

static int is_control;

ssize_t send(int number, const void *data, size_t bytes, int flags) {
    if (!is_control)
        take(number);
    return syscall(SYS_sendto, number, data, bytes, flags, NULL, 0);
}

int main(void) {
    int rank;
    char byte = 0;
    MPI_Request request;
    is_control = getenv("CONTROL") && atoi(getenv("CONTROL"));
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int i = 0; i < 100; i++)
        MPI_Barrier(MPI_COMM_WORLD);
    if (rank != 0)
        pause();
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, own);
    for (int number = 3; is_control && number < 1024; number++)
        take(number);
    MPI_Isend(&byte, 1, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request);
    sleep(1);
    puts(read(own[1], &byte, 1) == 1 ? "written" : "untouched");
    MPI_Abort(MPI_COMM_WORLD, 1);
}
