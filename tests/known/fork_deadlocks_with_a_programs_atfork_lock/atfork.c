/* MPI calls are serialized by a mutex, which pthread_atfork makes safe for forks in the usual way. One thread runs a
   command while the other makes its second window. With an argument, the command runs after that. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void lock(void) { pthread_mutex_lock(&mutex); }
static void unlock(void) { pthread_mutex_unlock(&mutex); }
static void *command(void *is_late) {
    usleep(is_late ? 3000000 : 300000);
    pid_t child = fork();
    if (!child) execlp("true", "true", (char *)0), _exit(1);
    waitpid(child, 0, 0);
    return 0;
}
int main(int argc, char **argv) {
    int rank, level, *part;
    MPI_Win first, second;
    pthread_t thread;
    pthread_atfork(lock, unlock, unlock);
    MPI_Init_thread(0, 0, MPI_THREAD_SERIALIZED, &level), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Win_allocate(4096, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &part, &first);
    puts("started"), fflush(stdout);
    if (rank == 0) pthread_create(&thread, 0, command, argv[1]);
    else sleep(1);
    lock(), MPI_Win_allocate(4096, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &part, &second), unlock();
    if (rank == 0) pthread_join(thread, 0);
    MPI_Win_free(&second), MPI_Win_free(&first);
    return MPI_Finalize();
}
