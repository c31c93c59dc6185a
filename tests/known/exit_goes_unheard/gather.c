/* Rank 1 ends with an allgather pending, and its handler reuses the input. Rank 0 enters only then. */
#include <err.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { COUNT = 200000 };
static int input[COUNT], output[2 * COUNT];

static void spoil(void) {
    memset(input, 1, sizeof input);
    sleep(2);
}

static void *give_up(void *nothing) { errx(1, "giving up"); }

int main(int argc, char **argv) {
    int rank, provided, wrong = 0;
    MPI_Request request;
    MPI_Init_thread(NULL, NULL, MPI_THREAD_FUNNELED, &provided);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Allgather(input, COUNT, MPI_INT, output, COUNT, MPI_INT, MPI_COMM_WORLD);
    if (rank == 0) sleep(1);
    int code = MPI_Iallgather(input, COUNT, MPI_INT, output, COUNT, MPI_INT, MPI_COMM_WORLD, &request);
    if (rank == 1) {
        pthread_t thread;
        atexit(spoil);
        at_quick_exit(spoil);
        if (!strcmp(argv[1], "quick_exit")) quick_exit(1);
        pthread_create(&thread, NULL, give_up, NULL);
        pthread_join(thread, NULL);
    }
    if (!code) code = MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int i = 0; i < 2 * COUNT; i++) wrong += output[i] != 0;
    printf("%s: %s\n", argv[1], !code && wrong ? "BUG: success with the handler's data" : "held");
    MPI_Finalize();
}
