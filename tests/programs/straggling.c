/* A model that recovers by hand, and whose rank 2 is late for every step. With an argument, the first process of rank 1 stops for good. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, is_replacement;
    MPI_Init(&argc, &argv);
    MPI_Comm comm = MPI_COMM_WORLD, rebuilt;
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    MPI_Comm_rank(comm, &rank);
    MPIX_Is_replacement(&is_replacement);
    for (long step = 0;; step++) {
        usleep(rank == 2 ? 100000 : 1000);
        if (step == 10 && is_replacement)
            fputs("the spare has stepped\n", stderr);
        else if (step == 10 && rank == 1 && argc > 1)
            raise(SIGSTOP);
        if (MPI_Allreduce(MPI_IN_PLACE, &(int){0}, 1, MPI_INT, MPI_MAX, comm) == MPI_SUCCESS)
            continue;
        MPIX_Comm_revoke(comm);
        /* A respawned process may have yet to join. */
        while (MPIX_Comm_rebuild(comm, &rebuilt) != MPI_SUCCESS)
            usleep(100000);
        comm = rebuilt;
    }
}
