/* Its constructor waits for a new thread that leaves a request pending. It gives up after 2 to 3 s, so that the test can end. */
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static void *receive(void *request) {
    MPI_Irecv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_SELF, request);
    return NULL;
}

__attribute__((constructor)) static void load(void) {
    pthread_t thread;
    MPI_Request request;
    pthread_create(&thread, NULL, receive, &request);
    int is_stuck = pthread_timedjoin_np(thread, NULL, &(struct timespec){.tv_sec = time(NULL) + 3});
    puts(is_stuck ? "BUG: MPI_Irecv has not returned" : "fine"), fflush(stdout);
    _exit(0);
}
