/* Adds up the ranks' SHARE. Rank 1 and its keeper first get the signal HARM, if that is set. */
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int rank, sum;

static int pass(void *unused) {
    int is_replacement, share = atoi(getenv("SHARE"));
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_replacement);
    if (rank == 1 && !is_replacement && getenv("HARM"))
        kill(getppid(), atoi(getenv("HARM"))), raise(atoi(getenv("HARM")));
    return MPI_Allreduce(&share, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
}

int main(void) {
    MPI_Init(NULL, NULL);
    if (MPIX_Run_resilient(pass, NULL) != MPI_SUCCESS || MPI_Finalize() != MPI_SUCCESS)
        return 1;
    return rank == 0 && printf("sum %d\n", sum) < 0;
}
