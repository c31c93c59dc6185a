/* Rank 0 sends 1 MB to rank 2 and receives from rank 1, which dies. Rank 2 first waits to be told how that went. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static char message[1000000];

static void give_up(int signal) {
    (void)signal;
    (void)!write(1, "BUG: still waiting after 12 s\n", 30);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) sleep(1), raise(SIGKILL);
    if (rank == 2) MPI_Recv(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE), sleep(60);
    signal(SIGALRM, give_up), alarm(13);
    int error = MPI_Sendrecv(message, sizeof message, MPI_BYTE, 2, 0, NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    puts(error ? "fine" : "it returned no error"), fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 0);
}
