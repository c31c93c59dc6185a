/* A thread waits for 64 messages of rank 1, which finalizes, and for one of rank 2. The main thread cancels them all. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { COUNT = 65 };
static int error;

static void *wait_for_all(void *requests) {
    error = MPI_Waitall(COUNT, requests, MPI_STATUSES_IGNORE);
    return NULL;
}

int main(void) {
    int rank, provided;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) {
        MPI_Request requests[COUNT], copies[COUNT];
        pthread_t listener;
        for (int i = 0; i < COUNT; i++) MPI_Irecv(NULL, 0, MPI_BYTE, i < COUNT - 1 ? 1 : 2, 0, MPI_COMM_WORLD, &requests[i]);
        memcpy(copies, requests, sizeof copies);
        pthread_create(&listener, NULL, wait_for_all, requests);
        sleep(4);
        for (int i = 0; i < COUNT; i++) MPI_Cancel(&copies[i]);
        pthread_join(listener, NULL);
        puts(error ? "BUG: an error with no fault" : "fine");
        MPI_Send(NULL, 0, MPI_BYTE, 2, 0, MPI_COMM_WORLD);
    }
    if (rank == 2) MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
