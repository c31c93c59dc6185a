/* Calls of rank 0 with one part for rank 2, which is lost, and another for rank 1, which first waits to be told so.
 * A call that keeps its error hangs. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"

#include <pthread.h>
#include <signal.h>

enum { CALLER, LIVE, LOST };
enum { DATA, NEWS };

static void tell(int peer) {
    CHECK(MPI_Send(NULL, 0, MPI_INT, peer, NEWS, WORLD) == MPI_SUCCESS, "a send to a live rank failed");
}

static void hear(void) {
    CHECK(MPI_Recv(NULL, 0, MPI_INT, CALLER, NEWS, WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS, "no news came");
}

/* The caller's alarm holds it to the promised 10 s, and the others' only end a hang. They are asleep in their calls when the crash comes. */
static void begin(bool crashes) {
    alarm(rank == CALLER ? 10 : 90);
    if (crashes && rank == LOST)
        hear(), usleep(400000), raise(SIGKILL);
    if (crashes && rank == CALLER)
        tell(LOST);
    size -= crashes;
    if (crashes)
        finalize_class = MPIX_ERR_PROC_FAILED;
}

/* The first message takes the process past all that it would buffer without a failure. */
static void sendrecv(void) {
    enum { BYTES = 5000000, WAYS = 4 };
    char *data = guarded(BYTES);
    MPI_Request request;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    begin(true);
    if (rank == LIVE)
        hear();
    for (int way = 0; way < WAYS; way++) {
        if (rank == LIVE) {
            int code = MPI_Recv(data, BYTES, MPI_BYTE, CALLER, DATA, WORLD, MPI_STATUS_IGNORE);
            CHECK(code == MPI_SUCCESS && is_filled(data, BYTES, way), "message %d, with code %d", way, code);
            continue;
        }
        fill(data, BYTES, way);
        int code = way == 0 ? MPI_Sendrecv(data, BYTES, MPI_BYTE, LIVE, DATA, NULL, 0, MPI_BYTE, LOST, DATA, WORLD, MPI_STATUS_IGNORE)
                 : way == 1 ? MPI_Sendrecv_replace(data, BYTES, MPI_BYTE, LIVE, DATA, LOST, DATA, WORLD, MPI_STATUS_IGNORE)
                 : way == 2 ? MPI_Isendrecv(data, BYTES, MPI_BYTE, LIVE, DATA, NULL, 0, MPI_BYTE, LOST, DATA, WORLD, &request)
                            : MPI_Isendrecv_replace(data, BYTES, MPI_BYTE, LIVE, DATA, LOST, DATA, WORLD, &request);
        if (way >= 2 && code == MPI_SUCCESS)
            code = MPI_Wait(&request, MPI_STATUS_IGNORE);
        CHECK(class_of(code) == MPIX_ERR_PROC_FAILED, "way %d gave code %d", way, code);
        fill(data, BYTES, UNWRITTEN);
    }
    if (rank == CALLER)
        tell(LIVE);
    release(data, BYTES);
}

enum { WAITALL, TESTALL, GET_STATUS_ALL };
enum { COUNT = 200, LAST = COUNT - 1 };

/* The case's argument names the call. The request that fails is far behind those that are watched at once. */
static void finish_list(bool crashes) {
    int words[COUNT] = {0}, code = MPI_SUCCESS, is_done = 0;
    MPI_Request requests[COUNT];
    MPI_Status statuses[COUNT];
    begin(crashes);
    if (rank == LIVE) {
        hear();
        for (int index = 0; index < LAST; index++)
            MPI_Send(&index, 1, MPI_INT, CALLER, DATA, WORLD);
    }
    if (rank != CALLER)
        return;
    for (int index = 0; index < COUNT; index++)
        MPI_Recv_init(&words[index], 1, MPI_INT, index < LAST ? LIVE : LOST, DATA, WORLD, &requests[index]);
    MPI_Startall(COUNT, requests);
    for (; code == MPI_SUCCESS && !is_done; usleep(1000))
        code = argument == WAITALL   ? MPI_Waitall(COUNT, requests, statuses)
               : argument == TESTALL ? MPI_Testall(COUNT, requests, &is_done, statuses)
                                     : MPI_Request_get_status_all(COUNT, requests, &is_done, statuses);
    CHECK(class_of(code) == MPI_ERR_IN_STATUS && !is_done, "code %d, flag %d", code, is_done);
    for (int index = 0; index < COUNT; index++) {
        int expected = index < LAST ? MPI_ERR_PENDING : MPIX_ERR_PROC_FAILED;
        CHECK(class_of(statuses[index].MPI_ERROR) == expected, "status %d", index);
    }
    tell(LIVE);
    /* A test that says no has changed no request, so the error comes again. */
    code = MPI_Waitall(LAST, requests, statuses);
    CHECK(code == MPI_SUCCESS, "a receive from a live rank failed");
    code = MPI_Wait(&requests[LAST], MPI_STATUS_IGNORE);
    CHECK((code == MPI_SUCCESS) == (argument == WAITALL), "the failed request ended with code %d", code);
    for (int index = 0; index < COUNT; index++) {
        CHECK(index == LAST || words[index] == index, "message %d", index);
        MPI_Request_free(&requests[index]);
    }
}

static void list_with_a_crash(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    finish_list(true);
}

static void fatal_list(void) {
    finish_list(true);
}

static void list_with_a_leaver(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    finish_list(false);
}

/* Rank 2 leaves a barrier undone, so even a request that is only tested fails. */
static void list_with_a_deserter(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank != LOST)
        CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS, "the barrier passed without rank 2");
    finish_list(false);
}

/* A truncated receive leaves nothing pending, however late the other message is. */
static void truncated(void) {
    int word = 0, code = MPI_SUCCESS, is_done = 0;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == LIVE)
        MPI_Send(&word, 1, MPI_INT, CALLER, DATA, WORLD), sleep(2), tell(CALLER);
    if (rank != CALLER)
        return;
    for (int tag = DATA; tag <= NEWS; tag++)
        MPI_Irecv(NULL, 0, MPI_INT, LIVE, tag, WORLD, &requests[tag]);
    for (; code == MPI_SUCCESS && !is_done; usleep(1000))
        code = argument == WAITALL ? MPI_Waitall(2, requests, statuses) : MPI_Testall(2, requests, &is_done, statuses);
    CHECK(class_of(statuses[DATA].MPI_ERROR) == MPI_ERR_TRUNCATE, "the message was not truncated");
    CHECK(statuses[NEWS].MPI_ERROR == MPI_SUCCESS, "the other receive did not end");
}

static void *listen(void *requests) {
    CHECK(MPI_Waitall(COUNT, requests, MPI_STATUSES_IGNORE) == MPI_SUCCESS, "an error with no fault");
    return NULL;
}

/* A thread waits for many messages of rank 2, which finalizes, and for one of rank 1. Another cancels them all. */
static void listener(void) {
    MPI_Request requests[COUNT], copies[COUNT];
    pthread_t thread;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == LIVE)
        hear();
    if (rank != CALLER)
        return;
    for (int index = 0; index < COUNT; index++)
        MPI_Irecv(NULL, 0, MPI_INT, index < LAST ? LOST : LIVE, DATA, WORLD, &requests[index]);
    memcpy(copies, requests, sizeof copies);
    pthread_create(&thread, NULL, listen, requests);
    CHECK(MPI_Recv(NULL, 0, MPI_INT, LOST, NEWS, WORLD, MPI_STATUS_IGNORE) != MPI_SUCCESS, "rank 2 sent something");
    sleep(2);
    for (int index = 0; index < COUNT; index++)
        MPI_Cancel(&copies[index]);
    pthread_join(thread, NULL);
    tell(LIVE);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(sendrecv),           CASE(list_with_a_crash),    CASE(fatal_list), CASE(truncated),
                          CASE(list_with_a_leaver), CASE(list_with_a_deserter), CASE(listener)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
