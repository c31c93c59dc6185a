/* Bad arguments, and what becomes of the job after them. */
#include "check.h"

#define EXPECT(expected, call)                                    \
    do {                                                          \
        int got_ = class_of(call);                                \
        CHECK(got_ == expected, "%s gave class %d", #call, got_); \
    } while (0)

static int in[64], out[64];

static void return_errors(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
}

static void local_arguments(void) {
    return_errors();
    MPI_Request request;
    MPI_Comm world = WORLD;
    EXPECT(MPI_ERR_RANK, MPI_Send(in, 1, MPI_INT, size, 0, WORLD));
    EXPECT(MPI_ERR_RANK, MPI_Send(in, 1, MPI_INT, MPI_ANY_SOURCE, 0, WORLD));
    EXPECT(MPI_ERR_RANK, MPI_Irecv(out, 1, MPI_INT, -77, 0, WORLD, &request));
    EXPECT(MPI_ERR_TAG, MPI_Send(in, 1, MPI_INT, 0, MPI_ANY_TAG, WORLD));
    EXPECT(MPI_ERR_TAG, MPI_Recv(out, 1, MPI_INT, 0, -77, WORLD, MPI_STATUS_IGNORE));
    EXPECT(MPI_ERR_COUNT, MPI_Isend(in, -1, MPI_INT, 0, 0, WORLD, &request));
    EXPECT(MPI_ERR_TYPE, MPI_Send(in, 1, MPI_DATATYPE_NULL, 0, 0, WORLD));
    EXPECT(MPI_ERR_BUFFER, MPI_Send(NULL, 1, MPI_INT, 0, 0, WORLD));
    EXPECT(MPI_ERR_COMM, MPI_Send(in, 1, MPI_INT, 0, 0, MPI_COMM_NULL));
    if (size == 1) EXPECT(MPI_ERR_COMM, MPI_Barrier(MPI_COMM_NULL));
    EXPECT(MPI_ERR_COMM, MPI_Comm_free(&world));
    EXPECT(MPI_ERR_ARG, MPI_Comm_rank(WORLD, NULL));
    EXPECT(MPI_SUCCESS, MPI_Barrier(WORLD));
}

/* A bad argument to a collective closes its communicator, so each gets a new one. */
#define EXPECT_ON_COPY(expected, call)                   \
    do {                                                 \
        MPI_Comm copy;                                   \
        EXPECT(MPI_SUCCESS, MPI_Comm_dup(WORLD, &copy)); \
        EXPECT(expected, call);                          \
        EXPECT(MPI_SUCCESS, MPI_Comm_free(&copy));       \
    } while (0)

static void collective_arguments(void) {
    return_errors();
    MPI_Request request;
    EXPECT_ON_COPY(MPI_ERR_ROOT, MPI_Bcast(in, 1, MPI_INT, size, copy));
    EXPECT_ON_COPY(MPI_ERR_ROOT, MPI_Ireduce(in, out, 1, MPI_INT, MPI_SUM, -77, copy, &request));
    EXPECT_ON_COPY(MPI_ERR_COUNT, MPI_Allreduce(in, out, -1, MPI_INT, MPI_SUM, copy));
    EXPECT_ON_COPY(MPI_ERR_COUNT, MPI_Alltoall(in, -1, MPI_INT, out, -1, MPI_INT, copy));
    EXPECT_ON_COPY(MPI_ERR_TYPE, MPI_Allgather(in, 1, MPI_DATATYPE_NULL, out, 1, MPI_INT, copy));
    EXPECT_ON_COPY(MPI_ERR_OP, MPI_Allreduce(in, out, 1, MPI_INT, MPI_OP_NULL, copy));
    EXPECT_ON_COPY(MPI_ERR_OP, MPI_Allreduce(in, out, 1, MPI_FLOAT, MPI_BAND, copy));
    EXPECT_ON_COPY(MPI_ERR_BUFFER, MPI_Allreduce(in, NULL, 1, MPI_INT, MPI_SUM, copy));
    EXPECT_ON_COPY(MPI_ERR_BUFFER, MPI_Allreduce(in, in, 1, MPI_INT, MPI_SUM, copy));
}

static void one_bad_rank(void) {
    return_errors();
    MPI_Comm copy;
    MPI_Comm_dup(WORLD, &copy);
    CHECK(MPI_Allreduce(in, out, rank == size - 1 ? -1 : 1, MPI_INT, MPI_SUM, copy) != MPI_SUCCESS,
          "succeeded");
    CHECK(MPI_Barrier(copy) != MPI_SUCCESS, "the communicator is still open");
    EXPECT(MPI_SUCCESS, MPI_Comm_free(&copy));
    EXPECT(MPI_SUCCESS, MPI_Barrier(WORLD));
}

/* The other ranks are outside MPI for good, so only the handler can end them. */
static _Noreturn void sleep_for_ever(void) {
    for (;;)
        pause();
}

static void default_handler(void) {
    MPI_Barrier(WORLD);
    if (rank != size - 1)
        sleep_for_ever();
    MPI_Send(in, 1, MPI_INT, size, 0, WORLD);
    puts("the call returned");
    exit(EXIT_SUCCESS);
}

static void abort_with_code(void) {
    MPI_Barrier(WORLD);
    if (rank == size - 1)
        MPI_Abort(WORLD, argument);
    sleep_for_ever();
}

/* `library` is whose handle the error must say it was, or null if it must blame no other MPI. */
static void expect_hint(const char *library, int error) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    CHECK(error != MPI_SUCCESS, "a bad handle was accepted");
    MPI_Error_string(error, text, &length);
    CHECK(library ? strstr(text, library) && strstr(text, "second MPI") : !strstr(text, "second MPI"), "%s",
          text);
}

static void foreign_handles(void) {
    return_errors();
    int number;
    expect_hint("MPICH", MPI_Comm_size((MPI_Comm)0x44000000, &number));
    expect_hint("MPICH", MPI_Comm_size(MPI_Comm_fromint((int)0x84000002), &number));
    expect_hint("MPICH", MPI_Comm_size((MPI_Comm)0x1234567844000000, &number));
    expect_hint("MPICH", MPI_Send(in, 1, (MPI_Datatype)0x4c000405, 0, 0, WORLD));
    expect_hint("MPICH", MPI_Reduce_local(in, out, 1, MPI_INT, (MPI_Op)0x58000003));
    expect_hint("MPICH", MPI_Group_size((MPI_Group)0x48000000, &number));
    expect_hint("MPICH", MPI_Info_get_nkeys((MPI_Info)0x1c000000, &number));
    expect_hint("MPICH", MPI_Comm_set_errhandler(WORLD, (MPI_Errhandler)0x54000001));
    expect_hint("MPICH", MPI_Wait(&(MPI_Request){(MPI_Request)0x2c000000}, MPI_STATUS_IGNORE));

    static char object[512];
    expect_hint("Open MPI", MPI_Comm_size((MPI_Comm)object, &number));
    expect_hint("Open MPI", MPI_Type_size((MPI_Datatype)object, &number));
    expect_hint("Open MPI", MPI_Comm_size(MPI_Comm_fromint(0), &number));
    expect_hint("Open MPI", MPI_Type_size(MPI_Type_fromint(17), &number));

    MPI_Comm copy;
    MPI_Comm_dup(WORLD, &copy);
    MPI_Comm stale = copy;
    MPI_Comm_free(&copy);
    expect_hint(NULL, MPI_Comm_size(stale, &number));
    expect_hint(NULL, MPI_Comm_size(MPI_COMM_NULL, &number));
    expect_hint(NULL, MPI_Comm_size((MPI_Comm)0x12345, &number));
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(local_arguments), CASE(collective_arguments), CASE(one_bad_rank),
                                 CASE(default_handler), CASE(abort_with_code),      CASE(foreign_handles)};
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
