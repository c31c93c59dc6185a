// Threads that are cancelled in a call, and functions of the program's that do not return.
#include <mpi.h>
#include <pthread.h>
#include <stdexcept>
#include <stdio.h>
#include <string.h>
#include <utility>

enum { COUNT = 300000 };

static int field[COUNT], result[COUNT];
static const char *name;
static bool has_returned;
static thread_local bool is_heap_watched, has_freed;

static bool is(const char *other) { return strcmp(name, other) == 0; }

static void expect_cancellation(int expected) {
    int kind;
    pthread_setcanceltype(PTHREAD_CANCEL_DEFERRED, &kind);
    if (kind != expected)
        puts("the wrong type of cancellation");
}

extern "C" void __libc_free(void *);

/* A thread that was cancelled in here would keep the heap's lock. */
extern "C" void free(void *memory) noexcept {
    if (is_heap_watched) {
        expect_cancellation(PTHREAD_CANCEL_DEFERRED);
        has_freed = true;
    }
    __libc_free(memory);
}

static void operation(void *, void *, int *, MPI_Datatype *) {
    if (is("asynchronous"))
        return expect_cancellation(PTHREAD_CANCEL_DEFERRED);
    if (is("exits"))
        pthread_exit(NULL);
    if (is("cancelled"))
        return pthread_testcancel();
    try {
        throw std::runtime_error("low tide");
    } catch (...) {
        if (!is("catches"))
            throw;
    }
}

static void handler(MPI_Comm *, int *, ...) { throw 0; }

/* It leaves the call that runs it with the last hold on the handler. */
static void retiring_handler(MPI_Comm *comm, int *, ...) {
    MPI_Comm_set_errhandler(*comm, MPI_ERRORS_RETURN);
    is_heap_watched = true;
}

static void *outlive_handlers(void *) {
    for (bool is_told : {true, false}) {
        MPI_Errhandler retiring;
        MPI_Comm_create_errhandler(retiring_handler, &retiring);
        MPI_Comm_set_errhandler(MPI_COMM_SELF, retiring);
        MPI_Errhandler_free(&retiring);
        pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL);
        is_told ? MPI_Comm_call_errhandler(MPI_COMM_SELF, MPI_ERR_OTHER) : MPI_Send(field, -1, MPI_INT, 0, 0, MPI_COMM_SELF);
        is_heap_watched = false;
        expect_cancellation(PTHREAD_CANCEL_ASYNCHRONOUS);
        if (!std::exchange(has_freed, false))
            puts("not staged");
    }
    return NULL;
}

/* The first one that runs makes a call and returns. The next throws. */
static int callback(void) {
    static int calls, rank;
    pthread_testcancel();
    MPI_Comm_rank(MPI_COMM_SELF, &rank);
    return calls++ ? throw 0 : MPI_SUCCESS;
}

static void *throw_from_callback(void *) {
    bool has_caught = false;
    MPI_Comm comm, copy;
    MPI_Request request;
    MPI_Comm_dup(MPI_COMM_SELF, &comm);
    for (int count = 0, key; count < 2; count++) {
        MPI_Comm_create_keyval([](MPI_Comm, int, void *, void *, void *, int *flag) { return *flag = 0, callback(); },
                               [](MPI_Comm, int, void *, void *) { return callback(); }, &key, NULL);
        MPI_Comm_set_attr(comm, key, NULL);
    }
    MPI_Grequest_start([](void *, MPI_Status *) { return callback(); }, [](void *) { return callback(); },
                       [](void *, int) { return 0; }, NULL, &request);
    MPI_Grequest_complete(request);
    if (is("callback_disabled"))
        pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, NULL);
    pthread_cancel(pthread_self());
    try {
        is("callback_copy")      ? MPI_Comm_dup(comm, &copy)
        : is("callback_request") ? MPI_Wait(&request, MPI_STATUS_IGNORE)
                                 : MPI_Comm_free(&comm);
    } catch (int) {
        has_caught = true;
    }
    if (!has_caught)
        puts("not staged");
    has_returned = true;
    pthread_testcancel();
    return NULL;
}

static void *initialize(void *) {
    int provided;
    if (is("starting"))
        pthread_cancel(pthread_self());
    MPI_Init_thread(NULL, NULL, MPI_THREAD_SERIALIZED, &provided);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    pthread_testcancel();
    return NULL;
}

static void sum(void) {
    MPI_Op op;
    MPI_Op_create(operation, 1, &op);
    if (is("locally") || is("cancelled_later"))
        MPI_Reduce_local(field, result, COUNT, MPI_INT, op);
    has_returned = MPI_Allreduce(field, result, COUNT, MPI_INT, op, MPI_COMM_WORLD) == MPI_SUCCESS;
}

static void *work(void *) {
    if (is("handled") || is("told")) {
        MPI_Errhandler throwing;
        MPI_Comm_create_errhandler(handler, &throwing);
        MPI_Comm_set_errhandler(MPI_COMM_SELF, throwing);
    }
    if (is("cancelled") || is("handled") || is("told") || is("cancelled_later"))
        pthread_cancel(pthread_self());
    if (is("asynchronous")) {
        pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, NULL);
        sum();
        expect_cancellation(PTHREAD_CANCEL_ASYNCHRONOUS);
        return NULL;
    }
    if (is("uncaught"))
        sum();
    try {
        if (is("told"))
            MPI_Comm_call_errhandler(MPI_COMM_SELF, MPI_ERR_OTHER);
        is("handled") ? (void)MPI_Send(field, -1, MPI_INT, 0, 0, MPI_COMM_SELF) : sum();
    } catch (const std::exception &) {
    } catch (int) {
    }
    pthread_testcancel();
    return NULL;
}

int main(int, char **argv) {
    pthread_t thread;
    void *outcome;
    name = argv[1];
    if (!is("starting"))
        initialize(NULL);
    auto task = is("starting") ? initialize : is("retired") ? outlive_handlers : strstr(name, "callback") ? throw_from_callback : work;
    pthread_create(&thread, NULL, task, NULL);
    pthread_join(thread, &outcome);
    int error = MPI_Barrier(MPI_COMM_WORLD);
    printf("%s, %s, %s\n", has_returned ? "summed" : "not summed", outcome == PTHREAD_CANCELED ? "cancelled" : "ended",
           error ? "an error" : "met");
    return MPI_Finalize();
}
