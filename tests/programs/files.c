/* Files: their life, their pointers and their modes, and what happens when a disk or a rank fails. */
#include "check.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/resource.h>

#define EXPECT(expected, call)                                     \
    do {                                                           \
        int class_ = class_of(call);                               \
        CHECK(class_ == (expected), "class %d: " #call, class_);   \
    } while (0)
#define OK(call) EXPECT(MPI_SUCCESS, call)
#define IGNORE MPI_STATUS_IGNORE

enum { NEW = MPI_MODE_CREATE | MPI_MODE_RDWR, COUNT = 1 << 18 };

static int numbers[COUNT];

static MPI_File open_file(const char *name, int mode) {
    MPI_File file;
    OK(MPI_File_open(WORLD, name, mode, MPI_INFO_NULL, &file));
    return file;
}

/* This rank sees `run` ints in every `period`, from the int `first` on. */
static void view_runs(MPI_File file, int first, int run, int period) {
    MPI_Datatype ints, spaced;
    MPI_Type_contiguous(run, MPI_INT, &ints);
    MPI_Type_create_resized(ints, 0, period * sizeof(int), &spaced), MPI_Type_commit(&spaced);
    OK(MPI_File_set_view(file, first * sizeof(int), MPI_INT, spaced, "native", MPI_INFO_NULL));
    MPI_Type_free(&ints), MPI_Type_free(&spaced);
}

static void interleave(MPI_File file) { view_runs(file, rank, 1, size); }

static long long ask(int (*query)(MPI_File, MPI_Offset *), MPI_File file) {
    MPI_Offset answer;
    OK(query(file, &answer));
    return answer;
}

static int count_of(const MPI_Status *status, MPI_Datatype type) {
    int count;
    MPI_Get_count(status, type, &count);
    return count;
}

static void expect_text(int error, int expected, const char *cause, const char *name) {
    char text[MPI_MAX_ERROR_STRING];
    MPI_Error_string(error, text, &(int){0});
    CHECK(class_of(error) == expected && strstr(text, cause) && strstr(text, name), "%s", text);
}

static void life(void) {
    MPI_File file = open_file("ufs:tide", NEW | MPI_MODE_EXCL), other;
    EXPECT(MPI_ERR_FILE_EXISTS, MPI_File_open(WORLD, "tide", NEW | MPI_MODE_EXCL, MPI_INFO_NULL, &other));
    OK(MPI_File_preallocate(file, 5000));
    OK(MPI_File_preallocate(file, 10));
    CHECK(ask(MPI_File_get_size, file) == 5000, "preallocated");
    OK(MPI_File_set_size(file, 40 * size + 4));
    interleave(file);
    OK(MPI_File_seek(file, -2, MPI_SEEK_END));
    OK(MPI_File_seek(file, 1, MPI_SEEK_CUR));
    CHECK(ask(MPI_File_get_position, file) == 9 + (rank == 0), "the end of the view");

    MPI_Offset offset;
    MPI_Datatype etype, filetype;
    MPI_Aint extent;
    char representation[MPI_MAX_DATAREP_STRING];
    OK(MPI_File_get_byte_offset(file, 3, &offset));
    CHECK(offset == 4 * (3 * size + rank), "byte %ld", (long)offset);
    OK(MPI_File_get_view(file, &offset, &etype, &filetype, representation));
    OK(MPI_File_get_type_extent(file, filetype, &extent));
    CHECK(offset == 4 * rank && etype == MPI_INT && extent == 4 * size && !strcmp(representation, "native"), "the view");
    MPI_Type_free(&filetype);
    OK(MPI_File_sync(file));
    OK(MPI_File_close(&file));

    file = open_file("tide", MPI_MODE_WRONLY | MPI_MODE_APPEND | MPI_MODE_DELETE_ON_CLOSE);
    CHECK(ask(MPI_File_get_position, file) == 40 * size + 4, "appending");
    CHECK(ask(MPI_File_get_position_shared, file) == 40 * size + 4, "appending");
    OK(MPI_File_close(&file));
    EXPECT(MPI_ERR_NO_SUCH_FILE, MPI_File_delete("tide", MPI_INFO_NULL));
    CHECK(scandir(".", &(struct dirent **){0}, NULL, NULL) == 2, "something is left in the folder");
}

static int heard_class;
static MPI_File heard_file;

static void hear(MPI_File *file, int *error, ...) { heard_file = *file, heard_class = class_of(*error); }

/* Only the last rank makes most of these. */
static void mistakes(void) {
    bool errs = rank == size - 1;
    MPI_File file = open_file("ebb", NEW), other;
    OK(MPI_File_close(&file));
    file = open_file("tide", NEW);
    EXPECT(MPI_ERR_AMODE, MPI_File_open(WORLD, "tide", errs ? 0 : NEW, MPI_INFO_NULL, &other));
    EXPECT(MPI_ERR_NOT_SAME, MPI_File_open(WORLD, "tide", errs ? MPI_MODE_RDONLY : NEW, MPI_INFO_NULL, &other));
    EXPECT(MPI_ERR_NOT_SAME, MPI_File_open(WORLD, errs ? "ebb" : "tide", NEW, MPI_INFO_NULL, &other));
    EXPECT(MPI_ERR_NO_SUCH_FILE, MPI_File_open(WORLD, errs ? "none" : "tide", NEW, MPI_INFO_NULL, &other));
    errno = 0;
    EXPECT(MPI_ERR_NO_SUCH_FILE, MPI_File_open(WORLD, "none", MPI_MODE_RDONLY, MPI_INFO_NULL, &other));
    CHECK(errno == ENOENT, "NetCDF would report %s", strerror(errno));
    EXPECT(MPI_ERR_BAD_FILE, MPI_File_open(WORLD, ".", MPI_MODE_RDONLY, MPI_INFO_NULL, &other));
    EXPECT(MPI_ERR_TYPE, MPI_File_set_view(file, 0, MPI_INT, errs ? MPI_SHORT : MPI_INT, "native", MPI_INFO_NULL));
    EXPECT(MPI_ERR_ARG, MPI_File_write_at_all(file, errs ? -1 : 0, numbers, 1, MPI_INT, IGNORE));
    EXPECT(MPI_ERR_ARG, MPI_File_write_at_all(file, errs ? INT64_MAX - 2 : 0, numbers, 1, MPI_INT, IGNORE));
    EXPECT(MPI_ERR_ARG, MPI_File_open(WORLD, "tide", NEW, MPI_INFO_NULL, errs ? NULL : &other));
    MPI_Request request;
    int started = MPI_File_iwrite_all(file, numbers, 1, MPI_INT, errs ? NULL : &request);
    expect_text(errs ? started : MPI_Wait(&request, IGNORE), MPI_ERR_ARG, "null pointer", "request");
    EXPECT(MPI_ERR_ARG, MPI_File_seek(file, -1, MPI_SEEK_SET));
    interleave(file);
    EXPECT(MPI_ERR_TYPE, MPI_File_write(file, numbers, 3, MPI_BYTE, IGNORE));
    EXPECT(MPI_ERR_NOT_SAME, errs ? MPI_File_sync(file) : MPI_File_write_all(file, numbers, 1, MPI_INT, IGNORE));
    CHECK(class_of(MPI_File_sync(file)) && ask(MPI_File_get_size, file) == 0, "the ranks went on out of step");
    CHECK(class_of(MPI_File_close(&file)) && file == MPI_FILE_NULL, "closing");

    MPI_Errhandler handler;
    MPI_File_create_errhandler(hear, &handler);
    file = open_file("tide", MPI_MODE_RDONLY);
    MPI_File_set_errhandler(file, handler);
    EXPECT(MPI_ERR_READ_ONLY, MPI_File_write_all(file, numbers, 1, MPI_INT, IGNORE));
    CHECK(heard_file == file && heard_class == MPI_ERR_READ_ONLY, "heard class %d", heard_class);
    OK(MPI_File_close(&file));
}

static void shared_pointer(void) {
    enum { RECORDS = 20 };
    MPI_File file = open_file("log", NEW);
    MPI_Status status;
    int heading = size * (size - 1) / 2, total = heading + RECORDS * size, next[size];
    view_runs(file, 0, 1, 1);
    for (int index = 0; index < rank; index++)
        numbers[index] = -rank;
    OK(MPI_File_write_ordered(file, numbers, rank, MPI_INT, IGNORE));
    for (int index = 0; index < RECORDS; index++)
        OK(MPI_File_write_shared(file, &(int){rank * RECORDS + index}, 1, MPI_INT, IGNORE));
    OK(MPI_File_write_ordered(file, &rank, 1, MPI_INT, IGNORE));
    CHECK(ask(MPI_File_get_position_shared, file) == total + size, "after all writes");

    OK(MPI_File_read_at_all(file, 0, numbers, COUNT, MPI_INT, &status));
    CHECK(count_of(&status, MPI_INT) == total + size && numbers[total + rank] == rank, "the last ordered write");
    memset(next, 0, sizeof next);
    for (int index = heading; index < total; index++) {
        int writer = numbers[index] / RECORDS;
        CHECK(numbers[index] == writer * RECORDS + next[writer]++, "record %d", index);
    }
    OK(MPI_File_seek_shared(file, -total - size, MPI_SEEK_CUR));
    OK(MPI_File_read_ordered_begin(file, numbers, rank, MPI_INT));
    OK(MPI_File_read_ordered_end(file, numbers, &status));
    for (int index = 0; index < rank; index++)
        CHECK(numbers[index] == -rank && count_of(&status, MPI_INT) == rank, "the heading");
    OK(MPI_File_close(&file));
}

/* All ranks write and read the same 200 runs. */
static void atomic(void) {
    MPI_File file = open_file("tide", NEW);
    view_runs(file, 0, 1, 4096);
    OK(MPI_File_set_atomicity(file, 1));
    for (int round = 0; round < 30; round++) {
        for (int index = 0; index < 200; index++)
            numbers[index] = round * size + rank;
        OK(MPI_File_write_at(file, 0, numbers, 200, MPI_INT, IGNORE));
        OK(MPI_File_read_at(file, 0, numbers, 200, MPI_INT, IGNORE));
        CHECK(!memcmp(numbers, numbers + 1, 199 * sizeof(int)), "writes were mixed in round %d", round);
    }
    OK(MPI_File_close(&file));
}

static void external32(void) {
    MPI_File file = open_file("tide", NEW);
    MPI_Status status;
    long values[3] = {0x01020304, -2 - rank, 7};
    unsigned char bytes[8], expected[8] = {1, 2, 3, 4, 255, 255, 255, 254 - rank};
    OK(MPI_File_set_view(file, 0, MPI_LONG, MPI_LONG, "external32", MPI_INFO_NULL));
    OK(MPI_File_write_at_all(file, 2 * rank, values, 2, MPI_LONG, IGNORE));
    CHECK(pread(open("tide", O_RDONLY), bytes, 8, 8 * rank) == 8 && !memcmp(bytes, expected, 8), "the bytes");
    OK(MPI_File_read_at_all(file, 2 * size - 2, values, 3, MPI_LONG, &status));
    CHECK(count_of(&status, MPI_LONG) == 2 && values[1] == -1 - size && values[2] == 7, "read %ld", values[1]);

    static const long TOO_LARGE[] = {INT32_MAX + 1L, INT32_MIN - 1L, 1L << 40};
    for (size_t index = 0; index < LENGTH(TOO_LARGE); index++) {
        values[1] = rank == size - 1 ? TOO_LARGE[index] : INT32_MIN;
        expect_text(MPI_File_write_at_all(file, 99, values, 2, MPI_LONG, IGNORE), MPI_ERR_CONVERSION, "fit", "external32");
    }
    CHECK(ask(MPI_File_get_size, file) == 8 * size, "a refused write has changed the file");
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    EXPECT(MPI_ERR_CONVERSION, MPI_Pack_external("external32", TOO_LARGE, 1, MPI_LONG, bytes, 8, &(MPI_Aint){0}));
    OK(MPI_Pack_external("external32", TOO_LARGE, 1, MPI_UNSIGNED_LONG, bytes, 8, &(MPI_Aint){0}));
    OK(MPI_File_close(&file));
}

/* The others start their collective write only once rank 0 has started its own, and finished an independent one. */
static void nonblocking(void) {
    MPI_File file = open_file("tide", NEW);
    MPI_Request requests[3];
    int sent[3] = {rank, 100 + rank, 200 + rank};
    interleave(file);
    if (rank != 0)
        MPI_Barrier(WORLD);
    OK(MPI_File_iwrite_all(file, &sent[0], 1, MPI_INT, &requests[0]));
    OK(MPI_File_iwrite_all(file, &sent[1], 1, MPI_INT, &requests[1]));
    OK(MPI_File_iwrite(file, &sent[2], 1, MPI_INT, &requests[2]));
    OK(MPI_Wait(&requests[2], IGNORE));
    if (rank == 0)
        MPI_Barrier(WORLD);
    OK(MPI_Waitall(2, requests, MPI_STATUSES_IGNORE));
    OK(MPI_File_read_at_all_c(file, 0, numbers, 3, MPI_INT, IGNORE));
    CHECK(!memcmp(numbers, sent, sizeof sent), "read %d, %d, %d", numbers[0], numbers[1], numbers[2]);
    OK(MPI_File_close(&file));
}

/* Sets a view of two blocks of ints, which repeat after `extent` ints. */
static int view_blocks(MPI_File file, int first, int length, int second, int extent) {
    MPI_Datatype blocks, spaced;
    MPI_Type_indexed(2, (int[]){length, 1}, (int[]){first, second}, MPI_INT, &blocks);
    MPI_Type_create_resized(blocks, 0, extent * sizeof(int), &spaced), MPI_Type_commit(&spaced);
    int error = MPI_File_set_view(file, 0, MPI_INT, spaced, "native", MPI_INFO_NULL);
    MPI_Type_free(&blocks), MPI_Type_free(&spaced);
    return error;
}

static void illegal_views(void) {
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    MPI_File file = open_file("tide", NEW);
    EXPECT(MPI_ERR_IO, view_blocks(file, -1, 1, 2, 4));
    EXPECT(MPI_ERR_IO, view_blocks(file, 3, 1, 0, 4));
    EXPECT(MPI_ERR_IO, view_blocks(file, 0, 3, rank == 0 ? 1 : 3, 4));
    OK(view_blocks(file, 0, 3, 3, 2));
    OK(MPI_File_write_at_all(file, 0, ((int[]){1, 2, 3, 4}), 4, MPI_INT, IGNORE));
    EXPECT(MPI_ERR_IO, MPI_File_write_at_all(file, 0, numbers, 5, MPI_INT, IGNORE));
    OK(MPI_File_close(&file));

    file = open_file("tide", MPI_MODE_RDONLY);
    EXPECT(MPI_ERR_IO, view_blocks(file, 3, 1, 0, 4));
    OK(view_blocks(file, 0, 3, 2, 4));
    OK(MPI_File_read_at_all(file, 0, numbers, 4, MPI_INT, IGNORE));
    CHECK(!memcmp(numbers, (int[]){1, 2, 3, 3}, 4 * sizeof(int)), "a read of overlapping runs");
    OK(MPI_File_close(&file));
}

/* Leaves a collective write and a slow independent one to MPI_Finalize. The int at index i of the file is to be i. */
static void unclosed(void) {
    MPI_File file = open_file("tide", NEW);
    MPI_Request request;
    for (int index = 0; index < COUNT; index++)
        numbers[index] = index * size + rank;
    interleave(file);
    OK(MPI_File_iwrite_all(file, numbers, COUNT / 2, MPI_INT, &request));
    OK(MPI_File_iwrite(file, numbers + COUNT / 2, COUNT / 2, MPI_INT, &request));
    OK(MPI_Request_free(&request));
}

static _Thread_local bool is_main_thread;

static void add_on_main_thread(void *in, void *sums, int *count, MPI_Datatype *type) {
    CHECK(is_main_thread && *type == MPI_INT, "a thread of the library's has run the operation");
    for (int index = 0; index < *count; index++)
        ((int *)sums)[index] += ((int *)in)[index];
}

/* While rank 0 sleeps, its file's thread waits for the others' writes, and their terms of the sum arrive. */
static void user_operation(void) {
    MPI_File file = open_file("tide", NEW);
    MPI_Request requests[2];
    MPI_Op add;
    int sum;
    is_main_thread = true;
    MPI_Op_create(add_on_main_thread, 1, &add);
    if (rank != 0)
        usleep(100000);
    OK(MPI_Iallreduce(&size, &sum, 1, MPI_INT, add, WORLD, &requests[0]));
    if (rank != 0)
        usleep(100000);
    OK(MPI_File_iwrite_at_all(file, 4 * rank, &rank, 1, MPI_INT, &requests[1]));
    usleep(400000);
    OK(MPI_Waitall(2, requests, MPI_STATUSES_IGNORE));
    CHECK(sum == size * size, "the sum is %d", sum);
    OK(MPI_File_close(&file));
}

/* The lowest free descriptor is that of standard error, to which the program still prints. */
static void closed_stream(void) {
    close(STDERR_FILENO);
    MPI_File file = open_file("tide", NEW);
    fputs("a warning", stderr);
    CHECK(ask(MPI_File_get_size, file) == 0, "the text is in the file");
    OK(MPI_File_close(&file));
}

/* Each rank seems to have a kernel of its own. */
static void several_machines(void) {
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    expect_text(MPI_File_open(WORLD, "tide", NEW, MPI_INFO_NULL, &file), MPI_ERR_UNSUPPORTED_OPERATION, "several machines", "/tide");
    file = open_file("tide", MPI_MODE_RDONLY);
    OK(MPI_File_close(&file));
}

/* Two ints of each rank, a terabyte apart. */
static void sparse(void) {
    MPI_File file = open_file("tide", NEW | MPI_MODE_DELETE_ON_CLOSE);
    MPI_Datatype far;
    MPI_Type_create_hvector(2, 1, 1L << 40, MPI_INT, &far), MPI_Type_commit(&far);
    OK(MPI_File_set_view(file, 4 * rank, MPI_INT, far, "native", MPI_INFO_NULL));
    OK(MPI_File_write_at_all(file, 0, ((int[]){rank, -rank}), 2, MPI_INT, IGNORE));
    OK(MPI_File_read_at_all(file, 0, numbers, 2, MPI_INT, IGNORE));
    CHECK(numbers[0] == rank && numbers[1] == -rank && ask(MPI_File_get_size, file) == (1L << 40) + 4 * size, "read");
    OK(MPI_File_close(&file));
}

/* Each rank's ints are followed by a hole, so that aggregators write through a mapping. The argument is how many it has. */
static int write_with_holes(MPI_File file, bool is_alone) {
    for (int index = 0; index < argument; index++)
        numbers[index] = 2 * (index * size + rank) + 1;
    view_runs(file, 2 * rank + 1, 1, 2 * size);
    return (is_alone ? MPI_File_write : MPI_File_write_all)(file, numbers, argument, MPI_INT, IGNORE);
}

static void keep_holes(bool is_alone) {
    MPI_File file = open_file("tide", MPI_MODE_CREATE | MPI_MODE_WRONLY);
    int total = 2 * size * argument, old = total / 3;
    memset(numbers, -1, sizeof numbers);
    OK(MPI_File_write_at_all(file, 0, numbers, rank == 0 ? old : 0, MPI_INT, IGNORE));
    OK(write_with_holes(file, is_alone));
    OK(MPI_File_close(&file));
    FILE *stream = fopen("tide", "r");
    int index = 0;
    for (int found; fread(&found, sizeof found, 1, stream); index++)
        CHECK(found == (index % 2 ? index : index < old ? -1 : 0), "int %d is %d", index, found);
    CHECK(index == total, "the file has %d ints", index);
}

static void many_holes(void) { keep_holes(false); }

static void many_holes_alone(void) { keep_holes(true); }

static void fill_the_disk(bool is_alone) {
    MPI_File file = open_file("tide", NEW);
    expect_text(write_with_holes(file, is_alone), MPI_ERR_NO_SPACE, "No space", "/tide");
    OK(MPI_File_close(&file));
}

static void many_holes_fill_the_disk(void) { fill_the_disk(false); }

static void many_holes_fill_the_disk_alone(void) { fill_the_disk(true); }

static long peak_bytes(void) {
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss * 1024;
}

/* Eight million runs of each rank, whose flat list would take 128 MiB. */
static void many_runs(void) {
    enum { RUNS = 8 << 20 };
    MPI_File file = open_file("tide", NEW | MPI_MODE_DELETE_ON_CLOSE);
    char *data = guarded(4 * RUNS);
    fill(data, 4 * RUNS, rank);
    long before = peak_bytes();
    interleave(file);
    OK(MPI_File_write_at_all(file, 0, data, RUNS, MPI_INT, IGNORE));
    memset(data, 0, 4 * RUNS);
    OK(MPI_File_read_at_all(file, 0, data, RUNS, MPI_INT, IGNORE));
    CHECK(peak_bytes() - before < 40 << 20, "grew by %ld bytes", peak_bytes() - before);
    CHECK(is_filled(data, 4 * RUNS, rank), "read other data");
    release(data, 4 * RUNS);
    OK(MPI_File_close(&file));
}

static void full_disk(void) {
    MPI_File file = open_file("/dev/full", MPI_MODE_WRONLY);
    MPI_Request request;
    MPI_Status status;
    interleave(file);
    expect_text(MPI_File_write_all(file, numbers, 9, MPI_INT, &status), MPI_ERR_NO_SPACE, "No space", "/dev/full");
    CHECK(count_of(&status, MPI_INT) == 0, "the count");
    expect_text(MPI_File_write(file, numbers, 9, MPI_INT, IGNORE), MPI_ERR_NO_SPACE, "No space", "/dev/full");
    OK(MPI_File_iwrite_all(file, numbers, 9, MPI_INT, &request));
    expect_text(MPI_Wait(&request, IGNORE), MPI_ERR_NO_SPACE, "No space", "/dev/full");
    MPI_File_close(&file);
}

/* Each rank writes to a file of its own, and looks at no code. */
static void unchecked(void) {
    enum { MISSING_FOLDER, FULL_DISK, AWAITED, FREED, FORGOTTEN };
    MPI_File file;
    MPI_Request request;
    MPI_File_open(MPI_COMM_SELF, argument == MISSING_FOLDER ? "none/tide" : "/dev/full", NEW, MPI_INFO_NULL, &file);
    if (argument < AWAITED)
        MPI_File_write(file, numbers, 1, MPI_INT, IGNORE);
    else
        MPI_File_iwrite(file, numbers, 1, MPI_INT, &request);
    if (argument == AWAITED)
        MPI_Waitall(1, &request, MPI_STATUSES_IGNORE);
    if (argument == FREED)
        MPI_Request_free(&request);
    if (argument != FORGOTTEN)
        MPI_File_close(&file);
}

/* Tries what may fail, as HDF5 does, and does without. */
static void probes(void) {
    MPI_File file;
    CHECK(MPI_File_delete("none", MPI_INFO_NULL), "deleting");
    CHECK(MPI_File_open(WORLD, "none", MPI_MODE_RDWR, MPI_INFO_NULL, &file) && MPI_File_close(&file), "opening");
    file = open_file("/dev/full", MPI_MODE_WRONLY);
    CHECK(MPI_File_preallocate(file, 1), "preallocating");
    MPI_File_set_errhandler(file, MPI_ERRORS_RETURN);
    CHECK(MPI_File_write(file, numbers, 1, MPI_INT, IGNORE), "writing");
    OK(MPI_File_close(&file));
}

/* A write of the last rank's that passes `bytes` is cut short there. The next calls `handler` and fails. */
static void limit_last_rank(long bytes, void (*handler)(int)) {
    if (rank == size - 1)
        signal(SIGXFSZ, handler), setrlimit(RLIMIT_FSIZE, &(struct rlimit){bytes, RLIM_INFINITY});
}

/* The last rank must be alone on its node, and so the last aggregator. Only the file's last byte does not fit. */
static void short_write(void) {
    MPI_File file = open_file("tide", NEW);
    limit_last_rank(size * sizeof numbers - 1, SIG_IGN);
    for (int run = 1; run <= COUNT; run += COUNT - 1) {
        view_runs(file, rank * run, run, size * run);
        expect_text(MPI_File_write_all(file, numbers, COUNT, MPI_INT, IGNORE), MPI_ERR_QUOTA, "too large", "/tide");
        OK(MPI_File_write_at_all(file, 0, numbers, COUNT - 1, MPI_INT, IGNORE));
    }
    MPI_File_close(&file);
}

static void strike(int unused) { (void)unused, raise(argument); }

/* The last rank gets the argument as a signal, in the middle of its write to the disk. */
static void lose_last_rank(bool is_atomic) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    int victim = getpid();
    MPI_Bcast(&victim, 1, MPI_INT, size - 1, WORLD);
    MPI_File file = open_file("tide", NEW);
    OK(MPI_File_set_atomicity(file, is_atomic));
    interleave(file);
    /* It waits until all have left the calls above, which its death could rightly fail. */
    if (rank != size - 1)
        OK(MPI_Send(NULL, 0, MPI_INT, size - 1, 0, WORLD));
    for (int other = 0; rank == size - 1 && other < rank; other++)
        OK(MPI_Recv(NULL, 0, MPI_INT, other, 0, WORLD, IGNORE));
    limit_last_rank(is_atomic ? 1000 : size * sizeof numbers - 1000, strike);
    for (struct stat about; is_atomic && rank != size - 1 && stat("tide", &about) == 0 && about.st_size == 0;)
        usleep(1000);
    double start = MPI_Wtime();
    /* No size may show an atomic write that is half done. The other ranks meet the lock first in their writes. */
    if (is_atomic && rank != size - 1 && rank % 2)
        EXPECT(MPIX_ERR_PROC_FAILED, MPI_File_get_size(file, &(MPI_Offset){0}));
    EXPECT(MPIX_ERR_PROC_FAILED, (is_atomic ? MPI_File_write : MPI_File_write_all)(file, numbers, COUNT, MPI_INT, IGNORE));
    EXPECT(MPIX_ERR_PROC_FAILED, MPI_File_close(&file));
    CHECK(MPI_Wtime() - start < 10, "the errors took %.1f s", MPI_Wtime() - start);
    if (rank == 0 && argument == SIGSTOP)
        kill(victim, SIGKILL);
    size--; /* the survivors report as a job of their own */
    finalize_class = MPIX_ERR_PROC_FAILED;
}

static void lost_aggregator(void) { lose_last_rank(false); }

static void lost_lock_holder(void) { lose_last_rank(true); }

/* The last rank is stopped until the others have left it out. */
static void left_out(void) {
    MPI_Comm survivors;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    int sleeper = getpid();
    MPI_Bcast(&sleeper, 1, MPI_INT, size - 1, WORLD);
    MPI_File file = open_file("tide", NEW);
    if (rank == size - 1) {
        MPI_File own;
        OK(MPI_File_open(MPI_COMM_SELF, "tide", NEW, MPI_INFO_NULL, &own));
        raise(SIGSTOP);
        bool is_refused = MPI_File_write_at(own, 0, "stale", 5, MPI_CHAR, IGNORE) &&
                          MPI_File_write_at(file, 0, "stale", 5, MPI_CHAR, IGNORE) && MPI_File_set_size(own, 0) &&
                          MPI_File_delete("tide", MPI_INFO_NULL);
        printf("refused: %d\n", is_refused);
        MPI_Finalize();
        exit(0);
    }
    CHECK(MPI_Barrier(WORLD), "the barrier succeeded");
    OK(MPIX_Comm_shrink(WORLD, &survivors));
    OK(MPI_File_write_at(file, 0, "fresh", 5, MPI_CHAR, IGNORE));
    MPI_Barrier(survivors);
    for (kill(sleeper, SIGCONT); kill(sleeper, 0) == 0;)
        usleep(10000);
    size--;
}

/* Rank 0 goes to recover, while the others wait for it in a collective write. */
static void revoked(void) {
    MPI_Comm survivors;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPI_File file = open_file("tide", NEW);
    OK(MPIX_Comm_agree(WORLD, &(int){1}));
    if (rank == 0)
        MPIX_Comm_revoke(WORLD);
    else
        EXPECT(MPIX_ERR_REVOKED, MPI_File_write_all(file, "stale", 5, MPI_CHAR, IGNORE));
    OK(MPIX_Comm_shrink(WORLD, &survivors));
    OK(MPI_File_write_at(file, 0, "fresh", 5, MPI_CHAR, IGNORE));
    EXPECT(MPIX_ERR_REVOKED, MPI_File_close(&file));
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(life), CASE(mistakes), CASE(shared_pointer), CASE(atomic), CASE(external32),
                                 CASE(closed_stream), CASE(many_holes), CASE(many_holes_fill_the_disk),
                                 CASE(many_holes_alone), CASE(many_holes_fill_the_disk_alone),
                                 CASE(illegal_views), CASE(unclosed), CASE(user_operation), CASE(several_machines),
                                 CASE(nonblocking), CASE(sparse), CASE(many_runs), CASE(full_disk), CASE(short_write),
                                 CASE(lost_aggregator), CASE(lost_lock_holder), CASE(left_out), CASE(unchecked), CASE(probes),
                                 CASE(revoked)};
    return chdir(getenv("FOLDER")) || run_case(argc, argv, CASES, LENGTH(CASES));
}
