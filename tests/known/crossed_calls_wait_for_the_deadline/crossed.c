/* Two ranks give one call different labels. Each has a second thread, which only sleeps. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void *idle(void *nothing) {
    sleep(60);
    return nothing;
}

static void give_up(int signal) {
    (void)signal;
    (void)!write(1, "BUG: still waiting after 12 s\n", 30);
    _exit(1);
}

int main(int argc, char **argv) {
    int rank, level;
    pthread_t thread;
    MPI_Group all;
    MPI_Comm made;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_group(MPI_COMM_WORLD, &all);
    pthread_create(&thread, NULL, idle, NULL);
    if (rank == 0) signal(SIGALRM, give_up), alarm(12);
    int error = MPI_Comm_create_from_group(all, rank ? "one" : "other", MPI_INFO_NULL, MPI_ERRORS_RETURN, &made);
    alarm(0);
    if (rank == 0)
        puts(error ? "held" : "BUG: it succeeded");
    MPI_Finalize();
}
