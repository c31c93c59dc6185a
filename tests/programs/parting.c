/* Requests that are unfinished when a rank disconnects or exits. */
#define THREAD_LEVEL MPI_THREAD_SERIALIZED
#include "check.h"

#include <pthread.h>
#include <signal.h>
#include <sys/time.h>

/* Each rank sends the next so many messages, and frees the requests at both ends. */
static void send_and_disconnect(MPI_Comm comm, int to, int from, int messages, int bytes) {
    size_t all = (size_t)messages * bytes;
    char *sent = guarded(all), *received = guarded(all);
    fill(sent, all, bytes);
    for (int index = 0; index < messages; index++) {
        MPI_Request request;
        MPI_Isend(sent + index * bytes, bytes, MPI_BYTE, to, index, comm, &request);
        MPI_Request_free(&request);
    }
    for (int index = messages - 1; index >= 0; index--) {
        MPI_Request request;
        MPI_Irecv(received + index * bytes, bytes, MPI_BYTE, from, index, comm, &request);
        MPI_Request_free(&request);
    }
    MPI_Comm_disconnect(&comm);
    CHECK(is_filled(received, all, bytes), "%d messages of %d bytes", messages, bytes);
    memset(sent, 0, all);
    release(sent, all), release(received, all);
}

static void disconnect_finishes_messages(void) {
    static const int SHAPES[][2] = {{1, 16 << 20}, {1, 8}, {200, 32 << 10}};
    for (size_t shape = 0; shape < LENGTH(SHAPES); shape++) {
        MPI_Comm comm, half;
        MPI_Comm_dup(WORLD, &comm);
        send_and_disconnect(comm, (rank + 1) % size, (rank + size - 1) % size, SHAPES[shape][0], SHAPES[shape][1]);
        if (size % 2 == 0) {
            MPI_Comm_split(WORLD, rank % 2, 0, &half);
            MPI_Intercomm_create(half, 0, WORLD, 1 - rank % 2, 0, &comm);
            send_and_disconnect(comm, rank / 2, rank / 2, SHAPES[shape][0], SHAPES[shape][1]);
        }
    }
}

/* MPI forbids this, but it must not hang. */
static void disconnect_leaves_what_cannot_match(void) {
    MPI_Comm comm;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    int word = 0, next = (rank + 1) % size;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Irecv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 1000, comm, &requests[0]);
    MPI_Issend(&next, 1, MPI_INT, next, 1001, comm, &requests[1]);
    send_and_disconnect(comm, next, (rank + size - 1) % size, 1, 16 << 20);
    MPI_Cancel(&requests[0]), MPI_Cancel(&requests[1]);
    MPI_Waitall(2, requests, statuses);
    for (int index = 0; index < 2; index++)
        CHECK(MPI_Test_cancelled(&statuses[index], &word) == MPI_SUCCESS && word, "request %d", index);
}

/* Rank 0 of two exits with a request pending. An exit handler spoils the buffer as a destructor would, and only then
 * does rank 1 come to the call. It must get the exact result or an error. */
enum { SHORT_COUNT = 12000, LONG_COUNT = 600000 };
static int count = SHORT_COUNT;
static enum { SEND, SUM } call;
static enum { SLEEP, FINALIZE, WAIT } last_act;
static int status = 1;
static int field[LONG_COUNT], result[LONG_COUNT], partner;
static MPI_Request pending;

static void clean_up(void) {
    if (last_act != WAIT)
        memset(field, 0xff, count * sizeof *field);
    kill(partner, SIGUSR1);
    usleep(300000);
    if (last_act == WAIT)
        CHECK(MPI_Wait(&pending, MPI_STATUS_IGNORE) == MPI_SUCCESS, "a handler may finish what is pending");
    if (last_act != SLEEP)
        MPI_Barrier(WORLD), MPI_Finalize();
}

/* Returns only in rank 0, with the request pending. */
static void begin(void) {
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, NULL);
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    call = argument, partner = getpid();
    MPI_Bcast(&partner, 1, MPI_INT, 1, WORLD);
    for (int index = 0; index < count; index++)
        field[index] = 1;
    if (rank == 1)
        sigwait(&signals, &(int){0});
    if (call == SUM)
        MPI_Iallreduce(field, result, count, MPI_INT, MPI_SUM, WORLD, &pending);
    else if (rank == 0)
        MPI_Issend(field, count, MPI_INT, 1, 0, WORLD, &pending);
    else
        MPI_Irecv(result, count, MPI_INT, 0, 0, WORLD, &pending);
    if (rank == 0)
        return;
    int error = MPI_Wait(&pending, MPI_STATUS_IGNORE), wrong = 0;
    for (int index = 0; index < count; index++)
        wrong += result[index] != (call == SUM ? 2 : 1);
    printf("rank 1 got %s\n", error ? "an error" : wrong ? "wrong data" : "the data"), fflush(stdout);
    MPI_Barrier(WORLD), MPI_Finalize();
    exit(0);
}

static void exits(void) {
    begin();
    atexit(clean_up);
    exit(status);
}

/* What C++ uses for the destructor of a thread_local. */
int __cxa_thread_atexit_impl(void (*destructor)(void *), void *object, void *library);
extern void *__dso_handle;

static void clean_up_local(void *unused) {
    (void)unused, clean_up();
}

static void exits_with_a_thread_local_buffer(void) {
    count = LONG_COUNT;
    begin();
    __cxa_thread_atexit_impl(clean_up_local, NULL, &__dso_handle);
    exit(status);
}

static void *exit_at_once(void *unused) {
    (void)unused, exit(status);
}

static void exits_in_a_new_thread(void) {
    pthread_t thread;
    count = LONG_COUNT;
    begin();
    atexit(clean_up);
    pthread_create(&thread, NULL, exit_at_once, NULL), pthread_join(thread, NULL);
}

static void exits_and_finalizes(void) {
    last_act = FINALIZE;
    exits();
}

static void succeeds_and_finalizes(void) {
    status = 0, count = LONG_COUNT;
    exits_and_finalizes();
}

static void use_mpi(void) {
    MPI_Barrier(MPI_COMM_SELF);
}

static void spoils_after_a_call(void) {
    last_act = FINALIZE, count = LONG_COUNT;
    begin();
    atexit(clean_up), atexit(use_mpi);
    exit(0);
}

static void waits_after_a_call(void) {
    last_act = WAIT, count = LONG_COUNT;
    begin();
    atexit(clean_up), atexit(use_mpi);
    exit(0);
}

static void wake_partner_and_finalize(void) {
    kill(partner, SIGUSR1);
    MPI_Finalize();
}

/* The buffer is gone before the exit, as the local variables of `main` are once it has returned. */
static void frees_and_exits(void) {
    begin();
    memset(field, 0xff, count * sizeof *field);
    atexit(wake_partner_and_finalize);
    exit(1);
}

static void frees_and_returns(void) {
    last_act = FINALIZE;
    begin();
    memset(field, 0xff, count * sizeof *field);
    atexit(clean_up);
}

static void exits_and_waits(void) {
    last_act = WAIT;
    exits();
}

static void *quit(void *unused) {
    (void)unused;
    exit(1);
}

static void exits_in_another_thread(void) {
    pthread_t thread;
    atexit(clean_up);
    begin();
    pthread_create(&thread, NULL, quit, NULL), pthread_join(thread, NULL);
}

static void on_alarm(int signal) {
    (void)signal;
    exit(1);
}

static void exits_in_a_signal_handler(void) {
    begin();
    atexit(clean_up);
    signal(SIGALRM, on_alarm);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 2000}, NULL);
    MPI_Wait(&pending, MPI_STATUS_IGNORE);
}

/* A correct program: rank 0 exits with a send pending, and its handler sees that through. */
enum { WAITED_FOR, FREED, BUFFERED };

static void finish_send(void) {
    if (argument != BUFFERED)
        CHECK(MPI_Barrier(WORLD) == MPI_SUCCESS, "the barrier");
    else
        kill(partner, SIGUSR1);
    if (argument == WAITED_FOR)
        CHECK(MPI_Wait(&pending, MPI_STATUS_IGNORE) == MPI_SUCCESS, "the send");
    MPI_Finalize();
}

static void a_handler_finishes_a_send(void) {
    static char attached[sizeof field + MPI_BSEND_OVERHEAD];
    sigset_t signals;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, NULL);
    partner = getpid();
    MPI_Bcast(&partner, 1, MPI_INT, 1, WORLD);
    if (rank == 1) {
        argument == BUFFERED ? sigwait(&signals, &(int){0}) : MPI_Barrier(WORLD);
        MPI_Recv(result, LONG_COUNT, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
        printf("rank 1 got %s\n", is_filled(result, sizeof result, 0) ? "the data" : "wrong data"), fflush(stdout);
        return;
    }
    fill(field, sizeof field, 0);
    MPI_Buffer_attach(attached, sizeof attached);
    (argument == BUFFERED ? MPI_Ibsend : MPI_Issend)(field, LONG_COUNT, MPI_INT, 1, 0, WORLD, &pending);
    if (argument != WAITED_FOR)
        MPI_Request_free(&pending);
    atexit(finish_send);
    exit(1);
}

static void *start_sum(void *unused) {
    MPI_Iallreduce(&rank, result, 1, MPI_INT, MPI_SUM, WORLD, &pending);
    return unused;
}

/* The end of a thread is not an exit: rank 0's part of the sum goes on while it waits outside MPI. */
static void a_thread_ends(void) {
    sigset_t signals;
    pthread_t thread;
    sigemptyset(&signals), sigaddset(&signals, SIGUSR1), sigprocmask(SIG_BLOCK, &signals, NULL);
    int pids[2], own = getpid();
    MPI_Allgather(&own, 1, MPI_INT, pids, 1, MPI_INT, WORLD);
    MPI_Request receive;
    if (rank == 1) {
        sigwait(&signals, &(int){0});
        MPI_Ssend(&own, 1, MPI_INT, 0, 0, WORLD);
        kill(pids[0], SIGUSR1);
    } else {
        MPI_Irecv(&own, 1, MPI_INT, 1, 0, WORLD, &receive);
    }
    pthread_create(&thread, NULL, start_sum, NULL), pthread_join(thread, NULL);
    if (rank == 0)
        kill(pids[1], SIGUSR1), sigwait(&signals, &(int){0}), MPI_Wait(&receive, MPI_STATUS_IGNORE);
    MPI_Wait(&pending, MPI_STATUS_IGNORE);
    CHECK(result[0] == 1, "the sum is %d", result[0]);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(disconnect_finishes_messages), CASE(disconnect_leaves_what_cannot_match),
                                 CASE(exits), CASE(exits_and_finalizes), CASE(exits_and_waits),
                                 CASE(exits_in_another_thread), CASE(exits_in_a_signal_handler),
                                 CASE(succeeds_and_finalizes), CASE(frees_and_exits), CASE(a_handler_finishes_a_send),
                                 CASE(spoils_after_a_call), CASE(waits_after_a_call), CASE(a_thread_ends),
                                 CASE(exits_with_a_thread_local_buffer), CASE(exits_in_a_new_thread)};
    if (argc > 1 && strcmp(argv[1], "frees_and_returns") == 0) {
        MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &rank);
        frees_and_returns();
        return 1;
    }
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
