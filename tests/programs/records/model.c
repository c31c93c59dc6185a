/* model VARIANT [THREADS]: writes a record in each step, and never flushes. Rank 0 dies once, two steps after a confirmed commit.
 * Only rank 0 writes, unless the variant's name begins with `parallel`. With `early` in its name, the file is made before the loop. */
#define _GNU_SOURCE
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "records.h"

static const char *variant, *threads;
static atomic_int is_committing, is_over;
static atomic_long rounds;

static void *sleep_long(void *unused) {
    sleep(3600);
    MUST(!"woken from a sleep");
    return unused;
}

static void *poll_long(void *unused) {
    poll(NULL, 0, 3600 * 1000);
    MUST(!"woken from a poll");
    return unused;
}

static void *compute(void *unused) {
    while (!is_over) {
        void *volatile block = malloc(100000);
        free(block);
        for (volatile int turn = 0; turn < 1000; turn++) {}
    }
    return unused;
}

/* It is in and out of the library for as long as a commit lasts. */
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
static void *share(void *unused) {
    while (!is_over) {
        pthread_mutex_lock(&turn);
        if (is_committing) use_library(), rounds++;
        pthread_mutex_unlock(&turn);
        usleep(20);
    }
    return unused;
}

static void *listen_long(void *unused) {
    MPI_Probe(MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}

static pthread_t start(void *(*body)(void *)) {
    pthread_t thread;
    MUST(pthread_create(&thread, NULL, body, NULL) == 0);
    return thread;
}

static void commit(int is_writer) {
    is_committing = is_writer;
    for (long before = rounds; is_writer && !strcmp(threads, "sharing") && rounds == before;) usleep(10);
    MPIX_Checkpoint_commit();
    pthread_mutex_lock(&turn);
    is_committing = 0;
    pthread_mutex_unlock(&turn);
    MPIX_Checkpoint_wait();
}

static int model(void *context) {
    int rank, step = 0, records[STEPS];
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int is_writer = rank == 0 || !strncmp(variant, "parallel", 8);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    if (is_writer && !strstr(variant, "early")) open_series(variant, step);
    while (step < STEPS) {
        MPI_Barrier(MPI_COMM_WORLD);
#pragma omp parallel num_threads(4) if (!strcmp(threads, "idle"))
        usleep(1);
        if (is_writer) put_record(step);
        if (++step % 5 == 0) commit(is_writer);
        if (step == 17 && rank == 0 && mkdir("fault", 0700) == 0) raise(SIGKILL);
    }
    if (is_writer) close_series();
    if (is_writer) read_series(records);
    for (step = 0; is_writer && step < STEPS; step++) MUST(records[step] == step + 1);
    if (rank == 0) puts("the series is whole");
    return context ? MPI_ERR_ARG : MPI_SUCCESS;
}

int main(int count, char **arguments) {
    variant = arguments[1], threads = count > 2 ? arguments[2] : "";
    int listens = !strcmp(threads, "listening");
    MPI_Init_thread(NULL, NULL, listens ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &(int){0});
    pthread_t listener = listens ? start(listen_long) : 0;
    if (!strcmp(threads, "idle")) start(sleep_long), start(poll_long);
    if (!strcmp(threads, "busy")) start(compute);
    if (!strcmp(threads, "sharing")) start(share);
    usleep(10000);
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if ((rank == 0 || !strncmp(variant, "parallel", 8)) && strstr(variant, "early")) open_series(variant, 0);
    MPIX_Run_resilient(model, NULL);
    is_over = 1;
    if (listens) MPI_Send(NULL, 0, MPI_INT, rank, 7, MPI_COMM_WORLD), pthread_join(listener, NULL);
    return MPI_Finalize();
}
