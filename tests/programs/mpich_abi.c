/* Compiled with MPICH's own mpi.h: what differs between its ABI and the standard one, beyond what the other programs show. */
#include "check.h"
#include <setjmp.h>
#include <signal.h>

/* Shoal's handles run through all generations, some of which look like MPICH's predefined handles. */
static void add(void *in, void *inout, int *count, MPI_Datatype *type) {
    CHECK(*type == MPI_INT, "the datatype is %#x", *type);
    for (int index = 0; index < *count; index++)
        ((int *)inout)[index] += ((int *)in)[index] + 1;
}

static void many_handles(void) {
    for (int round = 0; round < 3000; round++) {
        MPI_Op op;
        MPI_Datatype type;
        int bytes, one = 1, sum = 1;
        MPI_Op_create(add, 1, &op);
        MPI_Reduce_local(&one, &sum, 1, MPI_INT, op);
        MPI_Type_contiguous(77, MPI_CHAR, &type);
        MPI_Type_size(MPI_Type_f2c(MPI_Type_c2f(type)), &bytes);
        CHECK(sum == 3 && bytes == 77, "round %d has %#x and %#x", round, op, type);
        MPI_Type_size(MPI_DOUBLE_INT, &bytes);
        MPI_Op_free(&op);
        MPI_Type_free(&type);
        CHECK(bytes == 12 && op == MPI_OP_NULL && type == MPI_DATATYPE_NULL, "round %d", round);
    }
}

static void constants(void) {
    int *value, found, major, minor, added;
    MPI_Abi_get_version(&major, &minor);
    CHECK(major == -1 && minor == -1, "the standard ABI's version is %d.%d", major, minor);
    MPI_Comm_get_attr(WORLD, MPI_IO, &value, &found);
    CHECK(found && *value == MPI_ANY_SOURCE, "%d", *value);
    MPI_Add_error_class(&added);
    MPI_Comm_get_attr(WORLD, MPI_LASTUSEDCODE, &value, &found);
    CHECK(added > MPI_ERR_LASTCODE && *value == added && class_of(added) == added, "%#x and %#x", added, *value);

    int sizes[] = {8, 9}, ways[] = {MPI_DISTRIBUTE_CYCLIC, MPI_DISTRIBUTE_NONE}, blocks[] = {2, MPI_DISTRIBUTE_DFLT_DARG};
    int grid[] = {1, 1}, contents[12];
    MPI_Datatype array, part;
    MPI_Type_create_darray(1, 0, 2, sizes, ways, blocks, grid, MPI_ORDER_FORTRAN, MPI_INT, &array);
    MPI_Type_get_contents(array, 12, 0, 1, contents, NULL, &part);
    CHECK(!memcmp(contents + 5, ways, sizeof ways) && !memcmp(contents + 7, blocks, sizeof blocks), "the distributions");
    CHECK(contents[11] == MPI_ORDER_FORTRAN && part == MPI_INT, "the order is %d", contents[11]);

    MPI_Datatype halves[] = {MPIX_C_FLOAT16, MPI_REAL2};
    for (int each = 0; each < 2; each++) {
        MPI_Type_dup(halves[each], &array);
        MPI_Type_get_contents(array, 0, 0, 1, NULL, NULL, &part);
        CHECK(part == halves[each], "%#x came back as %#x", halves[each], part);
    }

    MPI_Status status = {.MPI_ERROR = 1234};
    MPI_Count bytes;
    MPI_Recv(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, WORLD, &status);
    CHECK(status.MPI_SOURCE == MPI_PROC_NULL && status.MPI_TAG == MPI_ANY_TAG && status.MPI_ERROR == 1234, "the status");
    MPI_Status_set_elements_x(&status, MPI_BYTE, 5LL << 32 | 7);
    MPI_Status_set_cancelled(&status, 1);
    MPI_Get_elements_x(&status, MPI_BYTE, &bytes);
    CHECK(bytes == (5LL << 32 | 7) && status.count_lo == 7 && status.count_hi_and_cancelled == 11, "%lld bytes", bytes);
}

/* The buffer has room for just these messages, by MPICH's overhead. */
static void buffered(void) {
    enum { MESSAGES = 8, BYTES = 100000 };
    static char room[MESSAGES * (BYTES + MPI_BSEND_OVERHEAD)], data[BYTES];
    void *detached;
    int bytes;
    MPI_Buffer_attach(room, sizeof room);
    for (int message = 0; message < MESSAGES; message++)
        MPI_Bsend(data, BYTES, MPI_BYTE, (rank + 1) % size, 0, WORLD);
    MPI_Barrier(WORLD);
    for (int message = 0; message < MESSAGES; message++)
        MPI_Recv(data, BYTES, MPI_BYTE, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, MPI_STATUS_IGNORE);
    MPI_Buffer_detach(&detached, &bytes);
    MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
    MPI_Buffer_detach(&detached, &bytes);
    CHECK(detached == MPI_BUFFER_AUTOMATIC, "%p", detached);
}

static void tools(void) {
    int provided, count = -1, index;
    CHECK(MPI_T_cvar_get_num(&count) == MPI_T_ERR_NOT_INITIALIZED, "before it is initialised");
    CHECK(MPI_T_init_thread(MPI_THREAD_MULTIPLE, &provided) == MPI_SUCCESS && provided == MPI_THREAD_MULTIPLE, "%d", provided);
    CHECK(MPI_T_cvar_get_num(&count) == MPI_SUCCESS && count == 0, "%d variables", count);
    CHECK(MPI_T_cvar_get_index("MPIR_CVAR_ASYNC_PROGRESS", &index) == MPI_T_ERR_INVALID_NAME, "a variable is found");
    CHECK(MPI_T_finalize() == MPI_SUCCESS && MPI_T_finalize() == MPI_T_ERR_NOT_INITIALIZED, "finalizing");
}

static int heard_class;

static void hear(MPI_Comm *comm, int *code, ...) {
    CHECK(*comm == WORLD, "the communicator is %#x", *comm);
    heard_class = class_of(*code);
}

/* The last rank dies, and the others go on without it. */
static void recovery(void) {
    MPI_Errhandler handler;
    MPI_Comm rest;
    MPI_Comm_create_errhandler(hear, &handler);
    MPI_Comm_set_errhandler(WORLD, handler);
    if (rank == size - 1)
        raise(SIGKILL);
    int code = MPI_Barrier(WORLD), flag = 1, members = 1;
    CHECK(class_of(code) == heard_class, "the handler heard of %d", heard_class);
    CHECK(heard_class == MPIX_ERR_PROC_FAILED || heard_class == MPIX_ERR_REVOKED, "the class is %d", heard_class);
    MPIX_Comm_revoke(WORLD);
    CHECK(MPIX_Comm_shrink(WORLD, &rest) == MPI_SUCCESS && MPIX_Comm_agree(rest, &flag) == MPI_SUCCESS, "no recovery");
    MPI_Allreduce(MPI_IN_PLACE, &members, 1, MPI_INT, MPI_SUM, rest);
    CHECK(members == --size, "%d members", members);
}

static jmp_buf after_error;

static void jump(MPI_Comm *comm, int *code, ...) { longjmp(after_error, 1); }

/* The second message is too long for its receive. */
static void jumping_handler(void) {
    static MPI_Request requests[2];
    static MPI_Status statuses[2];
    static int words[4];
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(jump, &handler);
    MPI_Comm_set_errhandler(WORLD, handler);
    for (int tag = 0; tag < 2; tag++) {
        MPI_Irecv(&words[tag], 1, MPI_INT, rank, tag, WORLD, &requests[tag]);
        MPI_Send(&words[2], 1 + tag, MPI_INT, rank, tag, WORLD);
    }
    if (!setjmp(after_error)) {
        MPI_Waitall(2, requests, statuses);
        CHECK(false, "the handler was not called");
    }
    CHECK(class_of(statuses[1].MPI_ERROR) == MPI_ERR_TRUNCATE && statuses[1].MPI_TAG == 1, "the status is stale");
    CHECK(requests[0] == MPI_REQUEST_NULL && requests[1] == MPI_REQUEST_NULL, "a request is stale");
}

static void add_one(void *in, void *inout, int *count, MPI_Datatype *datatype) { *(int *)inout += *(int *)in; }

/* The first of these are never called. Fortran's internal procedures have as many addresses. */
static void many_operations(void) {
    MPI_Op operation;
    for (int offset = 2000; offset >= 0; offset--) {
        MPI_Op_create((MPI_User_function *)((char *)add_one + offset), 1, &operation);
        if (offset > 0)
            MPI_Op_free(&operation);
    }
    int sum = 1;
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, operation, WORLD);
    CHECK(sum == size, "the sum is %d", sum);
}

int main(int argc, char **argv) {
    static const Case cases[] = {CASE(many_handles), CASE(constants), CASE(buffered), CASE(tools), CASE(recovery),
                                 CASE(jumping_handler), CASE(many_operations)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
