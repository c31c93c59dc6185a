/* Two halves are joined, of which the first has lost a rank. Rank 5, in the second, must have its error within 10 s. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal) {
    (void)signal;
    (void)!write(1, "BUG: still waiting after 12 s\n", 30);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Comm half, made;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 4, rank, &half);
    MPI_Barrier(MPI_COMM_WORLD);
    usleep(500000);
    if (rank == 3) raise(SIGKILL);
    if (strcmp(argv[1], "own_leader") == 0 ? rank == 4 : rank < 4) sleep(60);
    if (rank == 5) signal(SIGALRM, give_up), alarm(12);
    int error = MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 4 ? 4 : 0, 0, &made);
    if (rank != 5) sleep(60);
    puts(error ? "fine" : "it succeeded"), fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 0);
}
