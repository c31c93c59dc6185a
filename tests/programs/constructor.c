/* A library for threaded_plugins.c. Its constructor, which has the loader's lock, calls MPI while a new thread leaves a request pending. */
#include <mpi.h>
#include <pthread.h>
#include <unistd.h>

static pthread_t thread;
static MPI_Request request;

static void *receive(void *unused) {
    MPI_Irecv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, &request);
    return unused;
}

__attribute__((constructor)) static void load(void) {
    pthread_create(&thread, NULL, receive, NULL);
    usleep(200000);
    MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF);
}

void add_up(double *x) {
    pthread_join(thread, NULL);
    *x += MPI_Wait(&request, MPI_STATUS_IGNORE);
}
