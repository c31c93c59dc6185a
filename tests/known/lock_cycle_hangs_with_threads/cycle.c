/* Rank 0 locks both ranks in order, and in between rank 1 locks all. Each has an idle thread. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *idle(void *unused) { return pause(), unused; }

int main(void) {
    int rank, level, value, *base;
    pthread_t thread;
    MPI_Win window;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    pthread_create(&thread, NULL, idle, NULL);
    MPI_Win_allocate(sizeof value, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
    MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
    if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) MPI_Win_lock_all(0, window);
    MPI_Barrier(MPI_COMM_WORLD);
    puts("started"), fflush(stdout);
    if (rank == 0) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, window);
    if (rank == 1) MPI_Get(&value, 1, MPI_INT, 0, 0, 1, MPI_INT, window);
    puts("ended"), fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 1);
}
