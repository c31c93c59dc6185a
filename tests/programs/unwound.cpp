// Threads that are cancelled in a call, and functions of the program's that do not return.
#include <mpi.h>
#include <pthread.h>
#include <stdexcept>
#include <stdio.h>
#include <string.h>

enum { COUNT = 300000 };

static int field[COUNT], result[COUNT];
static const char *name;
static bool has_returned;

static bool is(const char *other) { return strcmp(name, other) == 0; }

static void expect_cancellation(int expected) {
    int kind;
    pthread_setcanceltype(PTHREAD_CANCEL_DEFERRED, &kind);
    if (kind != expected)
        puts("the wrong type of cancellation");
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

int main(int argc, char **argv) {
    int provided;
    pthread_t thread;
    void *outcome;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &provided);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    name = argv[1];
    pthread_create(&thread, NULL, work, NULL);
    pthread_join(thread, &outcome);
    int error = MPI_Barrier(MPI_COMM_WORLD);
    printf("%s, %s, %s\n", has_returned ? "summed" : "not summed", outcome == PTHREAD_CANCELED ? "cancelled" : "ended",
           error ? "an error" : "met");
    return MPI_Finalize();
}
