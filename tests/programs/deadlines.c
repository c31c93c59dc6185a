/* Waits for messages that only a deadline ends. The tests set it to 5 s. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"

#include <pthread.h>

enum { RECEIVE, PROBE, SEND, TEST, TESTALL, TESTSOME, GET_STATUS, IPROBE, WAITANY };

/* Waits for `peer` in the way that the case's argument names. */
static int wait_for(int peer) {
    static int word;
    int code = MPI_SUCCESS, is_done = 0, index;
    MPI_Request requests[2];
    MPI_Status status;
    switch (argument) {
    case RECEIVE:
        return MPI_Recv(&word, 1, MPI_INT, peer, 0, WORLD, &status);
    case PROBE:
        return MPI_Probe(peer, 0, WORLD, &status);
    case SEND:
        return MPI_Ssend(&word, 1, MPI_INT, peer, 0, WORLD);
    case WAITANY:
        for (int i = 0; i < 2; i++)
            MPI_Irecv(NULL, 0, MPI_INT, peer, i, WORLD, &requests[i]);
        code = MPI_Waitany(2, requests, &index, &status);
        MPI_Cancel(&requests[1 - index]);
        MPI_Wait(&requests[1 - index], &status);
        return code;
    }
    if (argument != IPROBE)
        MPI_Irecv(&word, 1, MPI_INT, peer, 0, WORLD, requests);
    for (; code == MPI_SUCCESS && !is_done; usleep(1000))
        code = argument == TEST         ? MPI_Test(requests, &is_done, &status)
               : argument == TESTALL    ? MPI_Testall(1, requests, &is_done, &status)
               : argument == TESTSOME   ? MPI_Testsome(1, requests, &is_done, &index, &status)
               : argument == GET_STATUS ? MPI_Request_get_status(requests[0], &is_done, &status)
                                        : MPI_Iprobe(peer, 0, WORLD, &is_done, &status);
    return class_of(code) == MPI_ERR_IN_STATUS ? status.MPI_ERROR : code;
}

static void expect_error(int peer, const char *reason) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    double start = MPI_Wtime();
    MPI_Error_string(wait_for(peer), text, &length);
    CHECK(strstr(text, reason), "%s", text);
    CHECK(MPI_Wtime() - start > 4.4, "it failed after %.2f s", MPI_Wtime() - start);
}

static void *idle(void *unused) {
    pause();
    return unused;
}

/* Rank 1 finalizes. Rank 0 has a thread that never calls MPI, as OpenMP's do not. */
static void orphaned(void) {
    pthread_t thread;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 0) {
        pthread_create(&thread, NULL, idle, NULL);
        expect_error(argument == TEST ? 1 : MPI_ANY_SOURCE, "finalized");
    }
}

/* Rank 1 lives, and never does its part. It has no deadline in the agreement. */
static void overdue(void) {
    int flag = 1;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 0)
        expect_error(1, "rank 1 on node");
    CHECK(MPIX_Comm_agree(WORLD, &flag) == MPI_SUCCESS, "a rank counts as failed");
    if (argument != SEND)
        CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "a receive's deadline has closed the communicator");
}

/* Rank 1 finalizes with a barrier undone. Rank 0 could yet send to itself, so only the second request is hopeless. */
static void deserted(void) {
    int index;
    MPI_Request requests[2];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank != 0)
        return;
    CHECK(MPI_Barrier(WORLD) != MPI_SUCCESS, "the barrier passed without rank 1");
    MPI_Irecv(NULL, 0, MPI_INT, 0, 0, WORLD, &requests[0]);
    MPI_Issend(NULL, 0, MPI_INT, 1, 0, WORLD, &requests[1]);
    int code = MPI_Waitany(2, requests, &index, MPI_STATUS_IGNORE);
    CHECK(code != MPI_SUCCESS && index == 1, "request %d ended with code %d", index, code);
    MPI_Cancel(&requests[0]);
    MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
}

/* Rank 0 finalizes. Rank 1 waits for either a send to it or a message from rank 2, which waits for rank 1 or for any rank. */
static void deadlocked(void) {
    int index;
    MPI_Request requests[2];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 1) {
        MPI_Irecv(NULL, 0, MPI_INT, 2, 0, WORLD, &requests[0]);
        MPI_Issend(NULL, 0, MPI_INT, 0, 0, WORLD, &requests[1]);
        int code = MPI_Waitany(2, requests, &index, MPI_STATUS_IGNORE);
        CHECK(code != MPI_SUCCESS && index == 1, "request %d ended with code %d", index, code);
        MPI_Send(NULL, 0, MPI_INT, 2, 0, WORLD);
        CHECK(MPI_Wait(&requests[0], MPI_STATUS_IGNORE) == MPI_SUCCESS, "the receive from a live rank failed");
    } else if (rank == 2) {
        int code = MPI_Recv(NULL, 0, MPI_INT, argument ? MPI_ANY_SOURCE : 1, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(code == MPI_SUCCESS, "the receive from a live rank failed");
        MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
    }
}

/* Rank 0 finalizes. Rank 1 waits for either a message from it or one from rank 2. That waits for some from rank 1, as many
 * as the argument says, but also for a request that has failed long before. So its wait will end, and there is no deadlock. */
static void not_for_long(void) {
    MPI_Request requests[argument + 1];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 1) {
        int index;
        MPI_Irecv(NULL, 0, MPI_INT, 0, 0, WORLD, &requests[0]);
        MPI_Irecv(NULL, 0, MPI_INT, 2, 0, WORLD, &requests[1]);
        int code = MPI_Waitany(2, requests, &index, MPI_STATUS_IGNORE);
        CHECK(code == MPI_SUCCESS, "request %d failed before it could be cancelled", index);
        MPI_Cancel(&requests[0]), MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
        for (index = 0; index < argument; index++)
            MPI_Send(NULL, 0, MPI_INT, 2, 0, WORLD);
    } else if (rank == 2) {
        MPI_Comm own;
        MPI_Comm_dup(MPI_COMM_SELF, &own), MPI_Comm_set_errhandler(own, MPI_ERRORS_RETURN);
        for (int index = 0; index <= argument; index++)
            MPI_Irecv(NULL, 0, MPI_INT, index < argument, 0, index < argument ? WORLD : own, &requests[index]);
        MPIX_Comm_revoke(own), usleep(3600000); /* Rank 1 asks again after 4 s. */
        CHECK(MPI_Waitall(argument + 1, requests, MPI_STATUSES_IGNORE) != MPI_SUCCESS, "the failure was lost");
        MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
        CHECK(MPI_Waitall(argument, requests, MPI_STATUSES_IGNORE) == MPI_SUCCESS, "a receive from a live rank failed");
    }
}

/* Rank 1 has more receives than are watched at once. Rank 2 sends only when told to. The argument picks the call, and
 * which receive fails: the first, as rank 0 finalizes, or a late one, whose communicator rank 0 revokes. */
static void left_pending(void) {
    enum { MESSAGES = 200 };
    enum { WAIT_FIRST, WAIT_LATE, TEST_LATE, PEEK_LATE };
    int failing = argument == WAIT_FIRST ? 0 : MESSAGES - 2, code = MPI_SUCCESS, is_done = 0;
    int words[MESSAGES] = {0};
    MPI_Request requests[MESSAGES];
    MPI_Status statuses[MESSAGES];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm other;
    MPI_Comm_dup(WORLD, &other);
    if (rank == 0 && failing) {
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE);
        usleep(100000), MPIX_Comm_revoke(other);
    } else if (rank == 1) {
        for (int index = 0; index < MESSAGES; index++)
            MPI_Irecv(&words[index], 1, MPI_INT, index == failing ? 0 : index < MESSAGES - 1 ? 2 : 1, 0,
                      index == failing ? other : WORLD, &requests[index]);
        MPI_Send(&(int){MESSAGES - 1}, 1, MPI_INT, 1, 0, WORLD);
        MPI_Send(NULL, 0, MPI_INT, failing ? 0 : MPI_PROC_NULL, 0, WORLD);
        while (code == MPI_SUCCESS && !is_done)
            code = argument == TEST_LATE   ? MPI_Testall(MESSAGES, requests, &is_done, statuses)
                   : argument == PEEK_LATE ? MPI_Request_get_status_all(MESSAGES, requests, &is_done, statuses)
                                           : MPI_Waitall(MESSAGES, requests, statuses);
        CHECK(class_of(code) == MPI_ERR_IN_STATUS && !is_done, "the failure was lost");
        for (int index = 0; index < MESSAGES; index++) {
            int expected = index == failing ? (failing ? MPIX_ERR_REVOKED : MPIX_ERR_PROC_FAILED)
                           : index < MESSAGES - 1 || argument == TEST_LATE ? MPI_ERR_PENDING : MPI_SUCCESS;
            CHECK(class_of(statuses[index].MPI_ERROR) == expected, "status %d", index);
            if (argument >= TEST_LATE && expected != MPI_ERR_PENDING)
                CHECK(class_of(MPI_Wait(&requests[index], MPI_STATUS_IGNORE)) == expected, "request %d was changed", index);
            CHECK((requests[index] != MPI_REQUEST_NULL) == (expected == MPI_ERR_PENDING), "request %d", index);
        }
        MPI_Send(NULL, 0, MPI_INT, 2, 0, WORLD);
        CHECK(MPI_Waitall(MESSAGES, requests, statuses) == MPI_SUCCESS, "a receive from a live rank failed");
        for (int index = 0; index < MESSAGES; index++)
            CHECK(words[index] == index || index == failing, "message %d", index);
    } else if (rank == 2) {
        MPI_Recv(NULL, 0, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE);
        for (int index = 0; index < MESSAGES - 1; index++)
            MPI_Send(&index, 1, MPI_INT, index == failing ? MPI_PROC_NULL : 1, 0, WORLD);
    }
}

/* Rank 0 finalizes. Rank 1 receives from it in one call with a long send to rank 2, which first waits to be told how that went. */
static void half_failed(void) {
    static char message[1000000];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    if (rank == 1) {
        fill(message, sizeof message, 1);
        int code = MPI_Sendrecv(message, sizeof message, MPI_BYTE, 2, 0, NULL, 0, MPI_BYTE, 0, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(class_of(code) == MPIX_ERR_PROC_FAILED, "code %d", code);
        fill(message, sizeof message, 2);
        MPI_Send(NULL, 0, MPI_BYTE, 2, 1, WORLD);
    } else if (rank == 2) {
        MPI_Recv(NULL, 0, MPI_BYTE, 1, 1, WORLD, MPI_STATUS_IGNORE);
        int code = MPI_Recv(message, sizeof message, MPI_BYTE, 1, 0, WORLD, MPI_STATUS_IGNORE);
        CHECK(code == MPI_SUCCESS && is_filled(message, sizeof message, 1), "the send did not go on from a copy");
    }
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(orphaned), CASE(overdue), CASE(deserted), CASE(deadlocked), CASE(left_pending),
                          CASE(half_failed), CASE(not_for_long)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
