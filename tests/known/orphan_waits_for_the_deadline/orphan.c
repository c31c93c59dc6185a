/* Rank 0 finalizes. Rank 1 tests a receive from any rank in a loop, or waits for it beside an idle thread. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static void give_up(int signal) {
    (void)signal;
    (void)!write(1, "BUG: still waiting after 12 s\n", 30);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static void *idle(void *unused) {
    pause();
    return unused;
}

int main(int argc, char **argv) {
    int rank, error = 0, is_threaded = !strcmp(argv[1], "threaded");
    MPI_Request request;
    MPI_Init_thread(&argc, &argv, is_threaded ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &(int){0});
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) return MPI_Finalize();
    signal(SIGALRM, give_up), alarm(12);
    MPI_Irecv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    if (is_threaded)
        pthread_create(&(pthread_t){0}, NULL, idle, NULL), error = MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (; !is_threaded && !error; usleep(1000))
        error = MPI_Test(&request, &(int){0}, MPI_STATUS_IGNORE);
    puts(error ? "fine" : "it returned something else"), fflush(stdout);
    return MPI_Finalize();
}
