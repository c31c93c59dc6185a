/* Rank 2 forks and is paused. Its child stores in a shared window after the others have left rank 2 out. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    int rank, unit;
    volatile int *table;
    MPI_Aint bytes;
    MPI_Win window;
    MPI_Comm rest;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate_shared(rank ? 0 : sizeof *table, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &table, &window);
    MPI_Win_shared_query(window, 0, &bytes, &unit, &table);
    if (rank == 2) {
        if (fork()) raise(SIGSTOP), _exit(0);
        for (int tries = 0; tries < 2000 && !*table; tries++) usleep(10000);
        *table = -1;
        _exit(0);
    }
    MPIX_Comm_shrink(MPI_COMM_WORLD, &rest);
    if (rank == 0) *table = 10, sleep(1), puts(*table == 10 ? "fine" : "BUG"), fflush(stdout);
    MPI_Barrier(rest);
    MPI_Abort(rest, 1);
}
