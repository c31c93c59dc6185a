/* Rank 1 puts a socket of its own on the number of a connection, just after the library has checked that number. */
#include <mpi.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static int pair[2];
static atomic_int is_armed;

/* It replaces the C library's, and does what another thread could do at this moment. */
ssize_t sendmsg(int number, const struct msghdr *message, int flags) {
    if (atomic_exchange(&is_armed, 0))
        dup2(pair[0], number);
    return syscall(SYS_sendmsg, number, message, flags);
}

int main(void) {
    int rank;
    char byte = 0;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Sendrecv_replace(&byte, 1, MPI_CHAR, !rank, 0, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 0) {
        MPI_Recv(&byte, 1, MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        return MPI_Finalize();
    }
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair);
    is_armed = 1;
    MPI_Send(&byte, 1, MPI_CHAR, 0, 0, MPI_COMM_WORLD);
    sleep(1);
    if (!is_armed)
        puts(read(pair[1], &byte, 1) > 0 ? "BUG: the library wrote to the program's socket" : "held");
    return 1;
}
