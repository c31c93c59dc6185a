/* Rank 2 stops while the others are in MPI_Finalize. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    time_t stop = time(NULL) + 2;
    if (rank == 2)
        sleep(2), raise(SIGSTOP);
    MPI_Finalize();
    printf("%s: %ld s\n", time(NULL) - stop > 11 ? "BUG" : "fine", (long)(time(NULL) - stop));
}
