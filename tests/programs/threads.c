/* MPI_THREAD_MULTIPLE. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"
#include <pthread.h>
#include <stdatomic.h>

enum { SENDERS = 3, RECEIVERS = 4, GATHERERS = 3, MESSAGES = 400, LONGEST_BYTES = 300000, MOST_RANKS = 8 };

typedef void *Work(void *);

static pthread_t spawn(Work *work, intptr_t number) {
    pthread_t thread;
    CHECK(pthread_create(&thread, NULL, work, (void *)number) == 0, "no thread");
    return thread;
}

/* A tag names one message among all that its rank sends. */
static int bytes_for(int source, int tag) {
    uint64_t hash = mix3(1, source, tag);
    return (hash >> 8) % (hash % 16 ? 300 : LONGEST_BYTES);
}

static atomic_bool has_arrived[MOST_RANKS][SENDERS * MESSAGES * MOST_RANKS];
static atomic_int unclaimed;
static MPI_Comm comms[GATHERERS];

static void *send_to_all(void *number) {
    char *out = guarded(LONGEST_BYTES);
    for (int step = 0; step < MESSAGES * size; step++) {
        int tag = step * SENDERS + (intptr_t)number, bytes = bytes_for(rank, tag);
        fill(out, bytes, mix3(2, rank, tag));
        (step % 7 ? MPI_Send : step % 2 ? MPI_Ssend : MPI_Bsend)(out, bytes, MPI_BYTE, step % size, tag, WORLD);
    }
    release(out, LONGEST_BYTES);
    return NULL;
}

static void receive_somehow(int way, char *in, MPI_Status *status) {
    MPI_Message message;
    MPI_Request request;
    int flag = 0;
    if (way == 0) {
        MPI_Recv(in, LONGEST_BYTES, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, status);
    } else if (way == 1) {
        MPI_Mprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &message, status);
        MPI_Mrecv(in, bytes_for(status->MPI_SOURCE, status->MPI_TAG), MPI_BYTE, &message, status);
    } else if (way == 2) {
        while (!flag)
            MPI_Improbe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &flag, &message, status);
        MPI_Imrecv(in, bytes_for(status->MPI_SOURCE, status->MPI_TAG), MPI_BYTE, &message, &request);
        MPI_Wait(&request, status);
    } else {
        MPI_Irecv(in, LONGEST_BYTES, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &request);
        while (!flag)
            MPI_Test(&request, &flag, status);
    }
}

static void *receive_from_any(void *number) {
    char *in = guarded(LONGEST_BYTES);
    static _Thread_local int next_tags[MOST_RANKS][SENDERS];
    for (int step = (intptr_t)number, bytes; atomic_fetch_sub(&unclaimed, 1) > 0; step++) {
        MPI_Status status;
        receive_somehow(step % 4, in, &status);
        int source = status.MPI_SOURCE, tag = status.MPI_TAG;
        MPI_Get_count(&status, MPI_BYTE, &bytes);
        CHECK(bytes == bytes_for(source, tag) && is_filled(in, bytes, mix3(2, source, tag)), "tag %d", tag);
        CHECK(!atomic_exchange(&has_arrived[source][tag], true), "tag %d came twice", tag);
        CHECK(tag >= next_tags[source][tag % SENDERS], "tag %d was overtaken", tag);
        next_tags[source][tag % SENDERS] = tag + 1;
    }
    release(in, LONGEST_BYTES);
    return NULL;
}

static void *reduce_and_duplicate(void *number) {
    enum { COUNT = 20000 };
    MPI_Comm comm = comms[(intptr_t)number], child;
    long *values = malloc(COUNT * sizeof *values);
    for (int round = 0; round < 60; round++) {
        int count = round % 5 ? 1 : COUNT;
        MPI_Request request;
        round % 2 ? MPI_Comm_dup(comm, &child) : MPI_Comm_split(comm, 0, -rank, &child);
        for (int index = 0; index < count; index++)
            values[index] = round + index + (intptr_t)number;
        MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_LONG, MPI_SUM, child);
        MPI_Allreduce_init(MPI_IN_PLACE, values, count, MPI_LONG, MPI_SUM, comm, MPI_INFO_NULL, &request);
        MPI_Start(&request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Request_free(&request);
        for (int index = 0; index < count; index++)
            CHECK(values[index] == (round + index + (intptr_t)number) * size * size, "round %d", round);
        MPI_Comm_free(&child);
    }
    free(values);
    return NULL;
}

static void stress(void) {
    pthread_t threads[SENDERS + RECEIVERS + GATHERERS], *next = threads;
    CHECK(size <= MOST_RANKS, "too many ranks");
    unclaimed = SENDERS * MESSAGES * size;
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    for (int number = 0; number < GATHERERS; number++)
        MPI_Comm_dup(WORLD, &comms[number]);
    for (int number = 0; number < SENDERS; number++)
        *next++ = spawn(send_to_all, number);
    for (int number = 0; number < RECEIVERS; number++)
        *next++ = spawn(receive_from_any, number);
    for (int number = 0; number < GATHERERS; number++)
        *next++ = spawn(reduce_and_duplicate, number);
    while (next > threads)
        pthread_join(*--next, NULL);
    MPI_Buffer_flush();
}

static void *wait_for(void *handle) {
    MPI_Request request = handle;
    MPI_Status status;
    int is_cancelled;
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &is_cancelled);
    return (void *)(intptr_t)is_cancelled;
}

/* The waiter is caught at each stage: not yet there, spinning, yielding and asleep. */
static void woken(void) {
    const int pauses_us[] = {0, 50, 2000, 150000};
    for (size_t index = 0; index < LENGTH(pauses_us); index++) {
        MPI_Request receive, work;
        void *is_cancelled;
        MPI_Irecv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, WORLD, &receive);
        MPI_Grequest_start(NULL, NULL, NULL, NULL, &work);
        pthread_t receiver = spawn(wait_for, (intptr_t)receive), worker = spawn(wait_for, (intptr_t)work);
        MPI_Barrier(WORLD);
        usleep(pauses_us[index]);
        MPI_Cancel(&receive);
        pthread_join(receiver, &is_cancelled);
        CHECK(is_cancelled, "after %d us", pauses_us[index]);
        usleep(pauses_us[index]);
        MPI_Grequest_complete(work);
        pthread_join(worker, NULL);
    }
}

static void *listen_to_any(void *unused) {
    MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE);
    return unused;
}

/* A common way to stop a listener, here long after all the other ranks have entered MPI_Finalize. */
static void listener_outlasts_the_other_ranks(void) {
    if (rank == 0) {
        pthread_t listener = spawn(listen_to_any, 0);
        sleep(2);
        MPI_Send(NULL, 0, MPI_BYTE, rank, 0, WORLD);
        pthread_join(listener, NULL);
    }
}

static void *wait_for_both(void *handles) {
    MPI_Request requests[2] = {((MPI_Request *)handles)[0], ((MPI_Request *)handles)[1]};
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    return NULL;
}

/* Rank 1 has finalized long before the receives are cancelled, and rank 2 has not. */
static void cancelled_beside_a_live_rank(void) {
    MPI_Request receives[2];
    if (rank == 0) {
        for (int peer = 1; peer <= 2; peer++)
            MPI_Irecv(NULL, 0, MPI_BYTE, peer, 0, WORLD, &receives[peer - 1]);
        pthread_t listener = spawn(wait_for_both, (intptr_t)receives);
        sleep(4);
        MPI_Cancel(&receives[0]);
        MPI_Cancel(&receives[1]);
        pthread_join(listener, NULL);
        MPI_Send(NULL, 0, MPI_BYTE, 2, 0, WORLD);
    } else if (rank == 2) {
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
    }
}

static void lone_thread_gives_up(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 0)
        CHECK(MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS, "no error");
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(stress), CASE(woken), CASE(listener_outlasts_the_other_ranks),
                          CASE(cancelled_beside_a_live_rank), CASE(lone_thread_gives_up)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
