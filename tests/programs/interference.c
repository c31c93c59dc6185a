/* What one thread, or a forked child, must not do to the calls of another. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"

#include <pthread.h>
#include <stdatomic.h>
#include <sys/wait.h>

static atomic_bool is_over;

static pthread_t spawn(void *(*work)(void *), void *argument) {
    pthread_t thread;
    CHECK(!pthread_create(&thread, NULL, work, argument), "no thread");
    return thread;
}

static MPI_Comm duplicate(MPI_Comm comm) {
    MPI_Comm_dup(comm, &comm);
    return comm;
}

static void check_sum(MPI_Comm comm, MPI_Op op, int own) {
    int sum;
    MPI_Allreduce(&own, &sum, 1, MPI_INT, op, comm);
    CHECK(sum == size * own, "%d for %d", sum, size * own);
}

static int status_of_child(void) {
    int status;
    wait(&status);
    return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

static void forked_child(void) {
    MPI_Comm comm = duplicate(WORLD);
    MPI_Win window;
    int *word;
    MPI_Win_allocate(sizeof *word, 1, MPI_INFO_NULL, WORLD, &word, &window);
    *word = 7;
    check_sum(comm, MPI_SUM, 1);
    if (fork() == 0)
        _exit(MPI_Comm_free(&comm) || MPI_Win_free(&window) || comm != MPI_COMM_NULL || window != MPI_WIN_NULL);
    CHECK(status_of_child() == 0, "a child may free what it has inherited");
    if (fork() == 0)
        _exit(MPI_Send(&rank, 1, MPI_INT, 1 - rank, 0, comm));
    CHECK(status_of_child() == EXIT_FAILURE, "a child has sent in its parent's name");
    for (int step = 0; step < 100; step++)
        check_sum(comm, MPI_SUM, step);
    CHECK(*word == 7, "the window holds %d", *word);
    MPI_Win_free(&window);
}

static _Thread_local bool is_reducer;

static void add_on_reducer(void *in, void *inout, int *count, MPI_Datatype *type) {
    (void)count, (void)type;
    CHECK(is_reducer, "the operation runs on another thread");
    *(int *)inout += *(int *)in;
}

/* Tests many receives that nothing matches, and so wants the engine nearly all the time. */
static void *keep_testing(void *started) {
    MPI_Request requests[500];
    for (size_t i = 0; i < LENGTH(requests); i++)
        MPI_Irecv(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_SELF, &requests[i]);
    ++*(atomic_int *)started;
    while (!is_over)
        MPI_Testany(LENGTH(requests), requests, &(int){0}, &(int){0}, MPI_STATUS_IGNORE);
    for (size_t i = 0; i < LENGTH(requests); i++)
        MPI_Cancel(&requests[i]);
    MPI_Waitall(LENGTH(requests), requests, MPI_STATUSES_IGNORE);
    return NULL;
}

static void reduce_beside_pollers(int pollers, MPI_Op op, int steps) {
    pthread_t threads[pollers];
    atomic_int started = 0;
    for (int i = 0; rank == 0 && i < pollers; i++)
        threads[i] = spawn(keep_testing, &started);
    while (rank == 0 && started < pollers)
        usleep(1000);
    for (int step = 0; step < steps; step++) {
        usleep(rank * 2000); /* So that rank 0 has to wait. */
        check_sum(WORLD, op, step);
    }
    is_over = true;
    for (int i = 0; i < started; i++)
        pthread_join(threads[i], NULL);
}

static void operation_stays_on_its_thread(void) {
    MPI_Op op;
    MPI_Op_create(add_on_reducer, true, &op);
    is_reducer = true;
    reduce_beside_pollers(1, op, 200);
}

static void many_pollers(void) { reduce_beside_pollers(16, MPI_SUM, 50); }

/* Its send tells the main thread, by way of rank 1, that the call has begun. */
static void *exchange_with_rank_1(void *comm) {
    MPI_Status status;
    int error = MPI_Sendrecv(NULL, 0, MPI_BYTE, 1, 0, &(char){0}, 1, MPI_BYTE, MPI_ANY_SOURCE, 0, *(MPI_Comm *)comm, &status);
    CHECK(class_of(error) == MPI_ERR_TRUNCATE && status.MPI_SOURCE == 1, "error %d from %d", error, status.MPI_SOURCE);
    return NULL;
}

static void free_beside_a_blocked_call(void) {
    MPI_Comm old = duplicate(WORLD), given = old, coupler;
    MPI_Comm_set_errhandler(old, MPI_ERRORS_RETURN);
    MPI_Intercomm_create(MPI_COMM_SELF, 0, WORLD, 1 - rank, 0, &coupler);
    pthread_t thread = rank == 0 ? spawn(exchange_with_rank_1, &given) : 0;
    if (rank == 1)
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, old, MPI_STATUS_IGNORE);
    MPI_Barrier(WORLD);
    if (rank == 0)
        MPI_Comm_free(&old);
    duplicate(coupler);
    MPI_Barrier(WORLD);
    rank == 0 ? pthread_join(thread, NULL) : MPI_Send(&rank, 1, MPI_INT, 0, 0, old);
}

enum { SETTERS = 2, SETTINGS = 50000 };
static atomic_int deletions, finished_setters;

static int count_deletion(MPI_Comm comm, int keyval, void *value, void *state) {
    (void)comm, (void)keyval, (void)value, (void)state;
    deletions++;
    return MPI_SUCCESS;
}

static void *keep_setting(void *keyval) {
    for (int i = 0; i < SETTINGS; i++)
        MPI_Comm_set_attr(WORLD, *(int *)keyval, NULL);
    finished_setters++;
    return NULL;
}

static void attribute_is_set_again(void) {
    int keyval, is_there;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, count_deletion, &keyval, NULL);
    MPI_Comm_set_attr(WORLD, keyval, NULL);
    pthread_t setters[SETTERS] = {spawn(keep_setting, &keyval), spawn(keep_setting, &keyval)};
    while (finished_setters < SETTERS) {
        MPI_Comm_get_attr(WORLD, keyval, &(void *){NULL}, &is_there);
        CHECK(is_there, "nobody has deleted it");
    }
    for (int i = 0; i < SETTERS; i++)
        pthread_join(setters[i], NULL);
    CHECK(deletions == SETTERS * SETTINGS, "%d deletions", deletions);
}

/* Rank 0 waits long enough to sleep. */
static void late_sum(void *unused) {
    (void)unused;
    usleep(rank * 500000);
    check_sum(WORLD, MPI_SUM, 1);
    int is_main;
    MPI_Is_thread_main(&is_main);
    CHECK(!is_main, "it is another thread");
}

static void *sum_now_and_when_ending(void *unused) {
    static pthread_key_t key;
    late_sum(unused);
    pthread_key_create(&key, late_sum);
    pthread_setspecific(key, &key);
    return NULL;
}

static void call_in_a_destructor(void) { pthread_join(spawn(sum_now_and_when_ending, NULL), NULL); }

static void *wait_to_be_cancelled(void *request) {
    MPI_Status status;
    int is_cancelled;
    CHECK(!MPI_Wait(request, &status) && !MPI_Test_cancelled(&status, &is_cancelled) && is_cancelled, "it failed");
    return NULL;
}

static void listener_outlasts_its_peer(void) {
    if (rank == 1)
        return;
    MPI_Request request, copy;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Irecv(NULL, 0, MPI_BYTE, 1, 0, WORLD, &request);
    copy = request;
    pthread_t listener = spawn(wait_to_be_cancelled, &copy);
    CHECK(MPI_Recv(NULL, 0, MPI_BYTE, 1, 1, WORLD, MPI_STATUS_IGNORE), "rank 1 has finalized");
    usleep(300000);
    MPI_Cancel(&request);
    pthread_join(listener, NULL);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(forked_child), CASE(operation_stays_on_its_thread), CASE(many_pollers),
                          CASE(free_beside_a_blocked_call), CASE(attribute_is_set_again),
                          CASE(call_in_a_destructor), CASE(listener_outlasts_its_peer)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
