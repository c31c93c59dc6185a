/* Rank 0 finalizes. Rank 1 waits for either a send to it or a message from rank 2, which probes for one from rank 1. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void give_up(int signal) {
    (void)signal;
    (void)!write(1, "BUG: still waiting after 12 s\n", 30);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char **argv) {
    int rank, which;
    MPI_Comm mail;
    MPI_Request requests[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_dup(MPI_COMM_WORLD, &mail);
    if (rank == 0) return MPI_Finalize();
    for (int has_come = 0; rank == 2; usleep(1000))
        MPI_Iprobe(1, 0, mail, &has_come, MPI_STATUS_IGNORE);
    signal(SIGALRM, give_up), alarm(12);
    MPI_Issend(NULL, 0, MPI_BYTE, 0, 0, mail, &requests[0]);
    MPI_Irecv(NULL, 0, MPI_BYTE, 2, 0, mail, &requests[1]);
    int error = MPI_Waitany(2, requests, &which, MPI_STATUS_IGNORE);
    puts(error && which == 0 ? "fine" : "it returned something else"), fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 0);
}
