#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void on_alarm(int signal) {
    puts("BUG: the call has not ended after 12 s");
    fflush(stdout);
    _exit(0);
}

int main(void) {
    int rank, theirs, error;
    MPI_Comm pair, made;
    MPI_Group both;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int other = 1 - rank;
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, &other, MPI_UNWEIGHTED, 1, &other, MPI_UNWEIGHTED,
                                   MPI_INFO_NULL, 0, &pair);
    MPI_Comm_set_errhandler(pair, MPI_ERRORS_RETURN);
    MPI_Comm_group(pair, &both);
    signal(SIGALRM, on_alarm);
    alarm(12);
    if (rank == 0) error = MPI_Neighbor_allgather(&rank, 1, MPI_INT, &theirs, 1, MPI_INT, pair);
    else error = MPI_Comm_create_group(pair, both, 0, &made);
    alarm(0);
    puts(error == MPI_SUCCESS ? "BUG: the call has succeeded" : "fine");
    return MPI_Finalize();
}
