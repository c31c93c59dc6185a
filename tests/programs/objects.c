/* Attributes, names, info objects, and the program's own error handlers and codes. */
#include "check.h"

#define EXPECT(expected, call)                          \
    do {                                                \
        int found_ = class_of(call);                    \
        CHECK(found_ == (expected), "class %d", found_); \
    } while (0)

static intptr_t attribute_of(MPI_Comm comm, int keyval) {
    void *value;
    int is_set;
    MPI_Comm_get_attr(comm, keyval, &value, &is_set);
    return is_set ? (intptr_t)value : -1;
}

static int deleted;   /* a decimal digit for each value, in order */
static int complaint; /* what the callbacks return */

static int add_one(MPI_Comm comm, int keyval, void *state, void *value, void *copy, int *is_copied) {
    CHECK(state == &deleted && attribute_of(comm, keyval) == (intptr_t)value, "the wrong arguments");
    *(intptr_t *)copy = (intptr_t)value + 1;
    *is_copied = 1;
    return complaint;
}

static int note(MPI_Comm comm, int keyval, void *value, void *state) {
    CHECK(state == &deleted && attribute_of(comm, keyval) == (intptr_t)value, "the wrong arguments");
    deleted = complaint ? deleted : 10 * deleted + (int)(intptr_t)value;
    return complaint;
}

static int attach(MPI_Comm comm, MPI_Comm_copy_attr_function *copy, intptr_t value) {
    int keyval;
    MPI_Comm_create_keyval(copy, note, &keyval, &deleted);
    MPI_Comm_set_attr(comm, keyval, (void *)value);
    return keyval;
}

static void copies(void) {
    MPI_Comm parent, copy, part;
    MPI_Request request;
    MPI_Comm_dup(WORLD, &parent);
    int kept = attach(parent, MPI_COMM_NULL_COPY_FN, 1), shared = attach(parent, MPI_COMM_DUP_FN, 2);
    int changed = attach(parent, add_one, 3), freed = changed;
    MPI_Comm_free_keyval(&freed);
    MPI_Comm_idup(parent, &copy, &request);
    MPI_Comm_set_attr(parent, shared, (void *)5);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(attribute_of(copy, kept) == -1 && attribute_of(copy, shared) == 2, "not as at the call");
    CHECK(attribute_of(copy, changed) == 4 && freed == MPI_KEYVAL_INVALID, "a freed key did not copy");
    MPI_Comm_split(parent, 0, 0, &part);
    CHECK(attribute_of(part, shared) == -1 && *(int *)attribute_of(part, MPI_TAG_UB) >= 32767, "in a split");
    MPI_Comm_free(&copy);
    MPI_Comm_free(&parent);
    CHECK(deleted == 242531, "deleted %d", deleted);
}

static void failing_callbacks(void) {
    MPI_Comm parent, copy;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_dup(WORLD, &parent);
    int keyval = attach(parent, add_one, 7), for_types, own_class;
    MPI_Add_error_class(&own_class);
    CHECK(*(int *)attribute_of(WORLD, MPI_LASTUSEDCODE) == own_class, "%d is not the last", own_class);
    MPI_Add_error_code(own_class, &complaint);
    CHECK(MPI_Comm_dup(parent, &copy) == complaint && copy == MPI_COMM_NULL, "a duplicate was made");
    int code = complaint;
    MPI_Request request = MPI_REQUEST_NULL;
    complaint = rank == 0 ? code : MPI_SUCCESS;
    CHECK(MPI_Comm_idup(parent, &copy, &request) == complaint, "the callback was not heard");
    CHECK((request == MPI_REQUEST_NULL) == (rank == 0), "a failed call left a request");
    EXPECT(MPI_SUCCESS, MPI_Wait(&request, MPI_STATUS_IGNORE));
    complaint = code;
    if (rank > 0)
        CHECK(MPI_Barrier(copy) != MPI_SUCCESS, "a duplicate works without rank 0");
    EXPECT(own_class, MPI_Comm_delete_attr(parent, keyval));
    EXPECT(own_class, MPI_Comm_free(&parent));
    EXPECT(MPI_SUCCESS, MPI_Barrier(parent));
    MPI_Type_create_keyval(MPI_TYPE_DUP_FN, MPI_TYPE_NULL_DELETE_FN, &for_types, NULL);
    EXPECT(MPI_ERR_KEYVAL, MPI_Comm_set_attr(parent, for_types, NULL));
    EXPECT(MPI_ERR_KEYVAL, MPI_Comm_delete_attr(parent, MPI_TAG_UB));
    complaint = MPI_SUCCESS;
    CHECK(MPI_Comm_free(&parent) == MPI_SUCCESS && deleted == 7, "deleted %d", deleted);
}

static int communicate(MPI_Comm comm, int keyval, void *value, void *state) {
    int is_finalized, one = 1, total;
    MPI_Finalized(&is_finalized);
    MPI_Allreduce(&one, &total, 1, MPI_INT, MPI_SUM, WORLD);
    CHECK(!is_finalized && total == size, "MPI has already ended");
    return note(comm, keyval, value, state);
}

static void check_finalized(void) {
    if (deleted != 213)
        _exit(EXIT_FAILURE);
}

static void finalizing(void) {
    int keyval;
    attach(WORLD, MPI_COMM_NULL_COPY_FN, 3);
    attach(MPI_COMM_SELF, MPI_COMM_NULL_COPY_FN, 1);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, communicate, &keyval, &deleted);
    MPI_Comm_set_attr(MPI_COMM_SELF, keyval, (void *)2);
    atexit(check_finalized);
}

static MPI_Comm heard_on;
static int heard_class;

static void listen(MPI_Comm *comm, int *code, ...) {
    heard_on = *comm;
    heard_class = class_of(*code);
}

static void check_heard(MPI_Comm comm, int error_class) {
    CHECK(heard_on == comm && heard_class == error_class, "heard class %d", heard_class);
    heard_class = MPI_SUCCESS;
}

static void handlers(void) {
    MPI_Errhandler made, original, got;
    MPI_Comm parent, child;
    MPI_Comm_create_errhandler(listen, &made);
    original = made;
    MPI_Comm_dup(WORLD, &parent);
    MPI_Comm_set_errhandler(parent, made);
    MPI_Errhandler_free(&made);
    MPI_Comm_split(parent, 0, 0, &child);
    MPI_Comm_free(&parent);
    EXPECT(MPI_ERR_RANK, MPI_Send(NULL, 0, MPI_INT, size, 0, child));
    check_heard(child, MPI_ERR_RANK);
    EXPECT(MPI_SUCCESS, MPI_Comm_call_errhandler(child, MPI_ERR_TAG));
    check_heard(child, MPI_ERR_TAG);

    int two[2] = {0}, one;
    MPI_Request requests[2];
    MPI_Status statuses[2];
    MPI_Irecv(&one, 1, MPI_INT, (rank + size - 1) % size, 0, child, &requests[0]);
    MPI_Isend(two, 2, MPI_INT, (rank + 1) % size, 0, child, &requests[1]);
    EXPECT(MPI_ERR_IN_STATUS, MPI_Waitall(2, requests, statuses));
    check_heard(child, MPI_ERR_TRUNCATE);

    MPI_Comm_get_errhandler(child, &got);
    CHECK(got == original, "the handler has another handle");
    MPI_Comm_set_errhandler(MPI_COMM_SELF, got);
    MPI_Errhandler_free(&got);
    EXPECT(MPI_ERR_TYPE, MPI_Type_size(MPI_DATATYPE_NULL, &one));
    check_heard(MPI_COMM_SELF, MPI_ERR_TYPE);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(child, MPI_ERRORS_RETURN);
    EXPECT(MPI_ERR_ERRHANDLER, MPI_Comm_set_errhandler(child, original));
}

static int window_deleted(MPI_Win window, int keyval, void *value, void *state) {
    (void)keyval, (void)state;
    deleted = (int)(intptr_t)value;
    return MPI_Win_call_errhandler(window, MPI_ERR_TAG);
}

static void listen_to_window(MPI_Win *window, int *code, ...) {
    CHECK(*window != MPI_WIN_NULL, "no window");
    heard_class = class_of(*code);
}

static void windows(void) {
    MPI_Win window;
    MPI_Errhandler handler, for_comms;
    int keyval, is_set;
    void *base, *value;
    MPI_Win_allocate_shared(8, 1, MPI_INFO_NULL, MPI_COMM_SELF, &base, &window);
    MPI_Win_create_errhandler(listen_to_window, &handler);
    MPI_Win_set_errhandler(window, handler);
    MPI_Errhandler_free(&handler);
    MPI_Comm_create_errhandler(listen, &for_comms);
    EXPECT(MPI_ERR_ERRHANDLER, MPI_Win_set_errhandler(window, for_comms));
    CHECK(heard_class == MPI_ERR_ERRHANDLER, "heard class %d", heard_class);
    MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, window_deleted, &keyval, NULL);
    MPI_Win_set_attr(window, keyval, (void *)6);
    MPI_Win_get_attr(window, keyval, &value, &is_set);
    CHECK(is_set && value == (void *)6, "%p", value);
    MPI_Win_free_keyval(&keyval);
    MPI_Win_free(&window);
    CHECK(deleted == 6 && heard_class == MPI_ERR_TAG, "deleted %d, heard class %d", deleted, heard_class);
}

/* Every communicator's handler is fatal here. */
static void unsupported_objects(void) {
    MPI_Session session;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    EXPECT(MPI_ERR_UNSUPPORTED_OPERATION, MPI_Register_datarep("tidal", NULL, NULL, NULL, NULL));
    EXPECT(MPI_ERR_UNSUPPORTED_OPERATION, MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session));
}

static MPI_Info early; /* made before MPI_Init */

static void infos(void) {
    char text[16] = "untouched";
    int length = 0, is_set;
    MPI_Info_get_string(early, "mpi_minimum_memory_alignment", &length, text, &is_set);
    CHECK(is_set && length == 6 && strcmp(text, "untouched") == 0, "%d: %s", length, text);
    length = 3;
    MPI_Info_get_string(early, "mpi_minimum_memory_alignment", &length, text, &is_set);
    CHECK(length == 6 && strcmp(text, "65") == 0, "%d: %s", length, text);
    MPI_Info_get(early, "mpi_minimum_memory_alignment", 3, text, &is_set);
    CHECK(strcmp(text, "655") == 0, "%s", text);
    MPI_Info_get(MPI_INFO_ENV, "maxprocs", sizeof text - 1, text, &is_set);
    CHECK(is_set && atoi(text) == size, "%s", text);
    void *block;
    MPI_Alloc_mem(100, early, &block);
    CHECK((uintptr_t)block % 65536 == 0, "%p", block);
    MPI_Free_mem(block);

    /* A large block begins a huge page, and has all of its bytes though the last are not in one. */
    enum { LARGE_BYTES = (5 << 20) + 3 };
    MPI_Alloc_mem(LARGE_BYTES, early, &block);
    CHECK((uintptr_t)block % (2 << 20) == 0, "%p", block);
    memset(block, 1, LARGE_BYTES);
    MPI_Free_mem(block);
}

static void names(void) {
    char name[MPI_MAX_OBJECT_NAME];
    int length;
    MPI_Comm copy;
    MPI_Type_get_name(MPI_DOUBLE, name, &length);
    CHECK(strcmp(name, "MPI_DOUBLE") == 0 && length == 10, "%s", name);
    MPI_Comm_set_name(WORLD, " ocean  ");
    MPI_Comm_get_name(WORLD, name, &length);
    CHECK(strcmp(name, " ocean") == 0, "%s", name);
    MPI_Comm_dup(WORLD, &copy);
    MPI_Comm_get_name(copy, name, &length);
    CHECK(length == 0 && !name[0], "%s", name);
}

/* It makes more keys than come before a number is used again. */
static void freed_key(void) {
    int keyval;
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &keyval, NULL);
    MPI_Comm_set_attr(WORLD, keyval, (void *)7);
    MPI_Comm_free_keyval(&keyval);
    for (int made = 0; made < 20000000; made++) {
        MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &keyval, NULL);
        CHECK(attribute_of(WORLD, keyval) == -1, "key %d has the attribute of the first", made);
        MPI_Comm_free_keyval(&keyval);
    }
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(copies),  CASE(failing_callbacks),   CASE(finalizing), CASE(handlers),
                                 CASE(windows), CASE(unsupported_objects), CASE(infos),      CASE(names),
                                 CASE(freed_key)};
    MPI_Info_create(&early);
    MPI_Info_set(early, "mpi_minimum_memory_alignment", "65536");
    return run_case(argc, argv, CASES, LENGTH(CASES));
}
