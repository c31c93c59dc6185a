/* Rank 0 exits with a request pending and spoils its buffer. Only then does rank 1 come to the call. */
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* What C++ uses for the destructor of a thread_local. */
int __cxa_thread_atexit_impl(void (*destructor)(void *), void *object, void *library);
extern void *__dso_handle;

enum { COUNT = 600000 };
static int field[COUNT], result[COUNT], partner;

static void spoil(void) {
    memset(field, 0xff, sizeof field);
    kill(partner, SIGUSR1);
    sleep(1);
}

static void spoil_local(void *unused) { spoil(); }
static void use_mpi_and_spoil(void) { MPI_Barrier(MPI_COMM_SELF), spoil(); }
static void *quit(void *unused) { exit(1); }

int main(int argc, char **argv) {
    int rank, is_sum = !strcmp(argv[1], "later");
    sigset_t signals;
    pthread_t thread;
    MPI_Request request;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, NULL);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    partner = getpid();
    MPI_Bcast(&partner, 1, MPI_INT, 1, MPI_COMM_WORLD);
    if (rank == 1)
        sigwait(&signals, &(int){0});
    if (is_sum)
        MPI_Iallreduce(field, result, COUNT, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    else if (rank == 0)
        MPI_Isend(field, COUNT, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    else
        MPI_Irecv(result, COUNT, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
    if (rank == 1) {
        int error = MPI_Wait(&request, MPI_STATUS_IGNORE), wrong = 0;
        for (int index = 0; index < COUNT; index++)
            wrong += result[index] != 0;
        puts(!error && wrong ? "BUG: success with wrong data" : "fine"), fflush(stdout);
        return MPI_Finalize();
    }
    if (is_sum)
        atexit(use_mpi_and_spoil), exit(0);
    if (!strcmp(argv[1], "local"))
        __cxa_thread_atexit_impl(spoil_local, NULL, &__dso_handle), exit(1);
    if (!strcmp(argv[1], "return"))
        return __cxa_thread_atexit_impl(spoil_local, NULL, &__dso_handle), 1;
    atexit(spoil);
    pthread_create(&thread, NULL, quit, NULL), pthread_join(thread, NULL);
}
