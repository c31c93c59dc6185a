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
    int rank, theirs[2], error = MPI_SUCCESS;
    MPI_Comm chain, made;
    MPI_Group all;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Cart_create(MPI_COMM_WORLD, 1, (int[]){3}, (int[]){0}, 0, &chain);
    MPI_Comm_set_errhandler(chain, MPI_ERRORS_RETURN);
    MPI_Comm_group(chain, &all);
    signal(SIGALRM, on_alarm);
    alarm(12);
    for (int step = 0; rank < 2 && step < 2 && !error; step++)
        error = MPI_Neighbor_allgather(&rank, 1, MPI_INT, theirs, 1, MPI_INT, chain);
    if (rank == 2) error = MPI_Comm_create_group(chain, all, 0, &made);
    alarm(0);
    puts(error == MPI_SUCCESS ? "BUG: the call has succeeded" : "fine");
    return MPI_Finalize();
}
