/* Rank 7 gives no group, and all but rank 5 compute. That one must have its error within 10 s. */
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
    int rank;
    MPI_Comm made;
    MPI_Group all;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_group(MPI_COMM_WORLD, &all);
    if (rank != 5 && rank != 7) sleep(60);
    if (rank == 5) signal(SIGALRM, give_up), alarm(12);
    int error = MPI_Comm_create_from_group(rank == 7 ? MPI_GROUP_NULL : all, "flood", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
    if (rank != 5) sleep(60);
    puts(error ? "fine" : "it succeeded"), fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 0);
}
