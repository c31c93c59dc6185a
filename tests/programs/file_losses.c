/* Ways in which a call on a file could succeed though data is lost, or stands in the wrong place. */
#define THREAD_LEVEL MPI_THREAD_MULTIPLE
#include "check.h"

#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <limits.h>
#include <linux/capability.h>
#include <pthread.h>
#include <signal.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#define OK(call) CHECK((call) == MPI_SUCCESS, "it failed")
#define IGNORE MPI_STATUS_IGNORE

enum { NEW = MPI_MODE_CREATE | MPI_MODE_RDWR, RECORDS = 300 };

static MPI_File file;
static _Atomic int files_synced, folders_synced;
static _Atomic bool fails_to_sync, fails_to_close, lacks_inodes, stalls_in_write, dawdles_in_write;
static _Atomic long writes_left = LONG_MAX;

static void announce(const char *event) { close(creat(event, 0600)); }

static void await(const char *event) {
    while (access(event, F_OK))
        usleep(10000);
}

/* These take the place of the C library's functions. */
int fsync(int descriptor) {
    struct stat about;
    fstat(descriptor, &about);
    S_ISDIR(about.st_mode) ? folders_synced++ : files_synced++;
    return fails_to_sync ? errno = EIO, -1 : syscall(SYS_fsync, descriptor);
}

int close(int descriptor) {
    struct stat own, tide;
    bool fails = fails_to_close && !fstat(descriptor, &own) && !stat("tide", &tide) && own.st_ino == tide.st_ino;
    int closed = syscall(SYS_close, descriptor);
    return fails ? errno = EDQUOT, -1 : closed;
}

int mkdir(const char *name, mode_t mode) { return lacks_inodes ? errno = ENOSPC, -1 : mkdirat(AT_FDCWD, name, mode); }

int symlink(const char *to, const char *name) { return lacks_inodes ? errno = ENOSPC, -1 : symlinkat(to, AT_FDCWD, name); }

ssize_t pwrite64(int descriptor, const void *data, size_t bytes, off64_t at) {
    return writes_left-- <= 0 ? errno = ENOSPC, -1 : syscall(SYS_pwrite64, descriptor, data, bytes, at);
}

ssize_t pwrite(int descriptor, const void *data, size_t bytes, off_t at) {
    if (stalls_in_write && at > 0)
        stalls_in_write = false, announce("stalled"), await("go");
    if (dawdles_in_write && access("go", F_OK))
        announce("writing"), usleep(20000);
    return pwrite64(descriptor, data, bytes, at);
}

/* Permissions then bind this thread even if it is root's. */
static void drop_privileges(void) {
    struct __user_cap_data_struct none[2] = {{0}};
    CHECK(!syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 0}, none), "capset");
}

static void open_as(const char *name, int mode) {
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    OK(MPI_File_open(WORLD, name, mode, MPI_INFO_NULL, &file));
}

static void view(MPI_Offset start, MPI_Datatype etype, MPI_Datatype filetype, const char *representation) {
    MPI_Type_commit(&filetype);
    OK(MPI_File_set_view(file, start, etype, filetype, representation, MPI_INFO_NULL));
}

static MPI_Datatype resized(MPI_Datatype old, MPI_Aint bytes) {
    MPI_Type_create_resized(old, 0, bytes, &old);
    return old;
}

static void close_and_expect_size(const char *name, long bytes) {
    struct stat about;
    OK(MPI_File_close(&file));
    CHECK(!stat(name, &about) && about.st_size == bytes, "it has %ld of %ld bytes", (long)about.st_size, bytes);
}

static int append(void) { return MPI_File_write_shared(file, &rank, 1, MPI_INT, IGNORE); }

/* The data and the name may be those of a rank that has died. */
static void sync_of_others_data(void) {
    announce("tide"), open_as("tide", MPI_MODE_WRONLY);
    for (int turn = 1; turn <= 2; turn++) {
        OK(turn == 1 ? MPI_File_sync(file) : MPI_File_close(&file));
        CHECK(files_synced == turn && folders_synced == (rank == 0), "%d and %d syncs", files_synced, folders_synced);
    }
}

static void error_of_closing(void) {
    open_as("tide", NEW);
    fails_to_close = rank == size - 1;
    CHECK(class_of(MPI_File_close(&file)) == MPI_ERR_QUOTA, "the error was dropped");
}

static void moved_folder(void) {
    mkdir("out", 0700), open_as("out/tide", NEW);
    for (int turn = 0; turn < 2 * size; turn++, MPI_Barrier(WORLD)) {
        if (turn % size == rank)
            OK(append());
        CHECK(turn || rank || (!rename("out", "old") && !mkdir("out", 0700)), "no move");
    }
    close_and_expect_size("old/tide", 2 * size * sizeof(int));
    CHECK(glob("*/.shoal-*", 0, NULL, &(glob_t){0}) == GLOB_NOMATCH, "a hidden file is left");
}

static void removed_sidecar(void) {
    glob_t hidden;
    open_as("tide", NEW);
    CHECK(rank != 0 || (!append() && !glob(".shoal-*", 0, NULL, &hidden) && !unlink(hidden.gl_pathv[0])), "no sidecar");
    MPI_Barrier(WORLD);
    int appended = rank == 1 ? append() : MPI_SUCCESS, closed = MPI_File_close(&file);
    CHECK(rank != 1 || appended || closed, "a record was overwritten in silence");
}

static void delete_on_close_of_a_moved_file(void) {
    open_as("tide", NEW | MPI_MODE_DELETE_ON_CLOSE);
    rename("tide", "old"), announce("tide");
    CHECK(MPI_File_close(&file) && !access("tide", F_OK), "another file was deleted");
}

static void *append_records(void *unused) {
    for (int record = 0; record < RECORDS; record++)
        OK(append());
    return unused;
}

static void ordered_beside_shared(void) {
    pthread_t other;
    open_as("tide", NEW), pthread_create(&other, NULL, append_records, NULL);
    for (int record = 0; record < RECORDS; record++)
        OK(MPI_File_write_ordered(file, &rank, 1, MPI_INT, IGNORE));
    pthread_join(other, NULL), close_and_expect_size("tide", 2 * RECORDS * size * sizeof(int));
}

static void *write_records(void *unused) {
    for (int record = 0; record < 300 * RECORDS; record++)
        OK(MPI_File_write(file, "x", 1, MPI_CHAR, IGNORE));
    return unused;
}

static void seek_beside_writes(void) {
    pthread_t other;
    open_as("tide", NEW), pthread_create(&other, NULL, write_records, NULL);
    while (pthread_tryjoin_np(other, NULL))
        OK(MPI_File_seek(file, 0, MPI_SEEK_CUR));
    close_and_expect_size("tide", 300 * RECORDS);
}

static void pointer_after_failure(void) {
    MPI_Offset position;
    MPI_Request request;
    int count = rank == 1 ? -1 : 1;
    open_as("tide", NEW);
    CHECK(MPI_File_write_all(file, &rank, count, MPI_INT, IGNORE), "blocking");
    CHECK(MPI_File_write_all_begin(file, &rank, count, MPI_INT), "split");
    CHECK(MPI_File_iwrite_all(file, &rank, count, MPI_INT, &request) || MPI_Wait(&request, IGNORE), "nonblocking");
    CHECK(!MPI_File_get_position(file, &position) && position == 0, "it is at %lld", (long long)position);
    OK(MPI_File_close(&file));
    open_as("/dev/full", MPI_MODE_WRONLY);
    CHECK(MPI_File_write_ordered(file, &rank, 1, MPI_INT, IGNORE), "ordered");
    CHECK(MPI_File_seek_shared(file, -1, MPI_SEEK_CUR), "the shared pointer has moved");
    OK(MPI_File_close(&file));
}

static void delete_tide(void) {
    announce("tide");
    CHECK(!MPI_File_delete("tide", MPI_INFO_NULL) && access("tide", F_OK), "it is still there");
}

static void delete_without_inodes(void) { lacks_inodes = true, delete_tide(); }

static void delete_under_strict_umask(void) { drop_privileges(), umask(0177), delete_tide(); }

static void least_permissions(void) {
    MPI_Info hints;
    struct stat about;
    drop_privileges(), umask(0), MPI_Info_create(&hints);
    MPI_Info_set(hints, "file_perm", rank == argument ? "400" : "644");
    OK(MPI_File_open(WORLD, "tide", NEW, hints, &file));
    CHECK(!stat("tide", &about) && (about.st_mode & 0777) == 0400, "its mode is %o", about.st_mode);
    OK(MPI_File_write_ordered(file, &rank, 1, MPI_INT, IGNORE));
    close_and_expect_size("tide", size * sizeof(int));
}

static void umask_forbids_writing(void) {
    struct stat about;
    drop_privileges(), umask(0277);
    OK(MPI_File_open(WORLD, "tide", NEW, MPI_INFO_NULL, &file));
    CHECK(!stat("tide", &about) && (about.st_mode & 0777) == 0400, "its mode is %o", about.st_mode);
    OK(MPI_File_write_at_all(file, rank * sizeof rank, &rank, 1, MPI_INT, IGNORE));
    close_and_expect_size("tide", size * sizeof(int));
}

static void names_as_given(void) {
    MPI_Info hints;
    char name[MPI_MAX_INFO_VAL] = "";
    open_as("tide", NEW), view(0, MPI_INT, MPI_INT, argument ? "NATIVE" : "native");
    MPI_File_get_info(file, &hints), MPI_Info_get_string(hints, "filename", &(int){sizeof name}, name, &(int){0});
    CHECK(!strcmp(name, "tide"), "the name is %s", name);
    OK(MPI_File_close(&file));
}

static void interleaved_longs(void) {
    long values[2] = {rank, size + rank};
    unsigned char found[4];
    open_as("tide", NEW), view(4 * rank, MPI_LONG, resized(MPI_LONG, 4 * size), "external32");
    OK(MPI_File_write_all(file, values, 2, MPI_LONG, IGNORE));
    close_and_expect_size("tide", 8 * size);
    for (int index = 0, stored = open("tide", O_RDONLY); index < 2 * size; index++)
        CHECK(read(stored, found, 4) == 4 && found[3] == index, "value %d is %d", index, found[3]);
}

static void external_extents(void) {
    MPI_Datatype types[11] = {MPI_DOUBLE_INT, MPI_SHORT_INT, MPI_LONG_INT, resized(MPI_DOUBLE_INT, 16)};
    MPI_Aint extent, expected[] = {12, 6, 8, 16, 9, 27, 16, 28, 24, 40, 90};
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){MPI_DOUBLE, MPI_CHAR}, &types[4]);
    MPI_Type_contiguous(3, types[4], &types[5]);
    MPI_Type_vector(2, 1, 3, MPI_LONG, &types[6]);
    MPI_Type_create_hvector(2, 1, 24, MPI_LONG, &types[7]);
    MPI_Type_indexed(2, (int[]){1, 2}, (int[]){0, 4}, MPI_LONG, &types[8]);
    MPI_Type_create_subarray(1, (int[]){10}, (int[]){2}, (int[]){3}, MPI_ORDER_C, MPI_LONG, &types[9]);
    MPI_Type_create_struct(1, (int[]){10}, (MPI_Aint[]){0}, &types[4], &types[10]);
    open_as("tide", NEW), view(0, MPI_BYTE, MPI_BYTE, "external32");
    for (size_t index = 0; index < LENGTH(types); index++)
        CHECK(!MPI_File_get_type_extent(file, types[index], &extent) && extent == expected[index], "type %zu", index);
    OK(MPI_File_close(&file));
}

static void programs_lock(void) {
    static char data[4096];
    open_as("tide", MPI_MODE_CREATE | (argument ? MPI_MODE_WRONLY : MPI_MODE_RDWR));
    int locked = open("tide", O_RDWR);
    CHECK(rank > 0 || !lockf(locked, F_LOCK, 8), "no lock");
    view(64 + 2 * rank, MPI_CHAR, resized(MPI_CHAR, 2 * size), "native");
    OK(MPI_File_write_all(file, data, sizeof data, MPI_CHAR, IGNORE));
    CHECK(rank == 0 || lockf(locked, F_TEST, 8), "rank 0 has lost its lock");
    MPI_Barrier(WORLD);
    OK(MPI_File_close(&file));
}

static void size_in_atomic_mode(void) {
    MPI_Offset bytes;
    open_as("tide", NEW), view(0, MPI_CHAR, resized(MPI_CHAR, 2), "native");
    OK(MPI_File_set_atomicity(file, 1));
    if (rank == 0) {
        stalls_in_write = true;
        OK(MPI_File_write(file, "ab", 2, MPI_CHAR, IGNORE));
    } else {
        await("stalled");
        CHECK(!system("(sleep 0.5; touch go) &"), "no shell");
        CHECK(!MPI_File_get_size(file, &bytes) && bytes == 3, "it has %lld bytes", (long long)bytes);
    }
    OK(MPI_File_close(&file));
}

/* The one write that succeeds is the mark of the lock. */
static void no_room_to_unlock(void) {
    open_as("tide", NEW);
    OK(MPI_File_set_atomicity(file, 1));
    writes_left = 1;
    CHECK(class_of(MPI_File_write(file, "x", 1, MPI_CHAR, IGNORE)) == MPI_ERR_NO_SPACE, "the disk had room");
    writes_left = LONG_MAX;
    OK(MPI_File_write(file, "x", 1, MPI_CHAR, IGNORE));
    close_and_expect_size("tide", 1);
}

static void collective_read_without_size(void) {
    char text[5];
    MPI_Status status;
    int count;
    open_as("/proc/version", MPI_MODE_RDONLY);
    OK(MPI_File_read_at_all(file, 0, text, 5, MPI_CHAR, &status));
    CHECK(!MPI_Get_count(&status, MPI_CHAR, &count) && count == 5 && !memcmp(text, "Linux", 5), "%d bytes", count);
    OK(MPI_File_close(&file));
}

static void *publish(void *unused) {
    for (int version = 0; access("done", F_OK); version++, usleep(500)) {
        int next = creat("next", 0600);
        CHECK(write(next, &version, sizeof version) > 0 && !close(next) && !rename("next", "tide"), "not published");
    }
    return unused;
}

static void replaced_while_opened(void) {
    pthread_t publisher;
    CHECK(rank > 0 || !pthread_create(&publisher, NULL, publish, NULL), "no thread");
    await("tide");
    int opened = 0, goes_on = true;
    for (double start = MPI_Wtime(); goes_on; MPI_Bcast(&goes_on, 1, MPI_INT, 0, WORLD)) {
        int own, first, error = MPI_File_open(WORLD, "tide", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
        if (class_of(error) == MPI_ERR_FILE_IN_USE)
            continue;
        OK(error || MPI_File_read(file, &own, 1, MPI_INT, IGNORE) || MPI_File_close(&file));
        first = own, MPI_Bcast(&first, 1, MPI_INT, 0, WORLD);
        CHECK(own == first, "versions %d and %d", own, first);
        goes_on = ++opened < 5000 && MPI_Wtime() < start + 3;
    }
    if (rank == 0)
        announce("done"), pthread_join(publisher, NULL);
}

static void printed_error(void) {
    char text[MPI_MAX_ERROR_STRING];
    OK(MPI_File_open(WORLD, "/dev/full", MPI_MODE_WRONLY, MPI_INFO_NULL, &file));
    MPI_Error_string(MPI_File_write(file, &rank, 1, MPI_INT, IGNORE), text, &(int){0});
    MPI_File_close(&file);
}

static void add(void *from, void *to, int *count, MPI_Datatype *type) {
    for (int index = 0; index < *count && *type == MPI_INT; index++)
        ((int *)to)[index] += ((int *)from)[index];
}

static void operation_behind_a_file_call(void) {
    MPI_Op sum;
    MPI_Request requests[2];
    static int own[1 << 18] = {1}, totals[LENGTH(own)];
    open_as("tide", NEW), MPI_Op_create(add, 1, &sum);
    for (int first = 0; first < size; first++) {
        if (rank == first)
            usleep(200000);
        MPI_Iallreduce(own, totals, LENGTH(own), MPI_INT, sum, WORLD, &requests[0]);
        if (rank == first)
            MPI_Wait(&requests[0], IGNORE);
        OK(MPI_File_iwrite_at_all(file, rank, "a", 1, MPI_CHAR, &requests[1]));
        OK(MPI_File_write_at_all(file, size + rank, "b", 1, MPI_CHAR, IGNORE));
        CHECK(!MPI_Waitall(2, requests, MPI_STATUSES_IGNORE) && totals[0] == size, "the sum is %d", totals[0]);
    }
    close_and_expect_size("tide", 2 * size);
}

/* The test cuts the last node off for a while. Its rank looks at no class of error, and nobody recovers. */
static void write_in_outage(void) {
    MPI_Comm own;
    MPI_Comm_dup(WORLD, &own), MPI_Comm_set_errhandler(own, MPI_ERRORS_RETURN), MPI_Comm_free(&own);
    OK(MPI_File_open(MPI_COMM_SELF, "tide", NEW, MPI_INFO_NULL, &file));
    while (rank == size - 1 && !MPI_File_write(file, "x", 1, MPI_CHAR, IGNORE))
        usleep(10000);
    rank == size - 1 ? announce("lost") : await("lost");
    MPI_File_close(&file), sleep(8);
}

/* The test cuts the last node off for good. */
static void queued_writes(void) {
    MPI_Request requests[20];
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN), open_as("tide", NEW);
    while (rank == size - 1 && !MPI_File_write(file, "x", 1, MPI_CHAR, IGNORE))
        usleep(10000);
    double start = MPI_Wtime();
    for (size_t index = 0; rank == size - 1 && index < LENGTH(requests); index++)
        OK(MPI_File_iwrite(file, "x", 1, MPI_CHAR, &requests[index]));
    for (size_t index = 0; rank == size - 1 && index < LENGTH(requests) && MPI_Wtime() < start + 10; index++)
        CHECK(MPI_Wait(&requests[index], IGNORE), "a write has succeeded");
    if (rank == size - 1)
        puts(MPI_Wtime() < start + 10 ? "all have failed in time" : "late"), fflush(stdout), announce("timed");
    await("timed"), _exit(1);
}

static void two_failed_writes(void) {
    MPI_Offset position;
    MPI_Request requests[2];
    open_as("/dev/full", MPI_MODE_WRONLY);
    for (int first = 0; first < 2; first++) {
        OK(MPI_File_iwrite(file, "a", 1, MPI_CHAR, &requests[0]) || MPI_File_iwrite(file, "b", 1, MPI_CHAR, &requests[1]));
        CHECK(MPI_Wait(&requests[first], IGNORE) && MPI_Wait(&requests[!first], IGNORE), "a write has succeeded");
        CHECK(!MPI_File_get_position(file, &position) && position == 0, "it is at %lld", (long long)position);
    }
    OK(MPI_File_iwrite(file, "a", 1, MPI_CHAR, &requests[0]) || MPI_File_iwrite(file, "b", 1, MPI_CHAR, &requests[1]));
    OK(!MPI_Wait(&requests[0], IGNORE) || MPI_File_iwrite(file, "c", 1, MPI_CHAR, &requests[0]));
    OK(!MPI_Wait(&requests[1], IGNORE) || !MPI_Wait(&requests[0], IGNORE) || MPI_File_get_position(file, &position) || position);
    OK(MPI_File_close(&file));
}

static void records_with_longs(void) {
    struct { long id; double height; } records[2] = {{1, 1.5}, {2, 2.5}};
    MPI_Datatype record;
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){MPI_LONG, MPI_DOUBLE}, &record);
    for (int round = 0; round < 2; round++) {
        record = round ? resized(record, sizeof *records) : record;
        MPI_Type_commit(&record), open_as("tide", NEW), view(0, record, record, "external32");
        OK(MPI_File_write(file, records, 2, record, IGNORE));
        close_and_expect_size("tide", 24);
    }
    MPI_Aint extent;
    MPI_Type_create_hvector(2, 3, 4 * 12, record, &record), open_as("tide", NEW), view(0, MPI_BYTE, MPI_BYTE, "external32");
    CHECK(!MPI_File_get_type_extent(file, record, &extent) && extent == 7 * 12, "a stride is lost");
    record = resized(MPI_LONG, sizeof(long)), MPI_Type_commit(&record);
    CHECK(MPI_File_set_view(file, 0, record, record, "external32", MPI_INFO_NULL), "an etype has gained holes");
    OK(MPI_File_close(&file));
}

static void outlive_last_rank(void) {
    MPI_Comm survivors;
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    MPIX_Comm_agree(WORLD, &(int){1});
    if (rank == size - 1)
        raise(SIGKILL);
    CHECK(MPI_Barrier(WORLD), "nobody has failed");
    OK(MPIX_Comm_shrink(WORLD, &survivors));
}

static void close_after_shrink(void) {
    OK(MPI_File_open(WORLD, "tide", NEW, MPI_INFO_NULL, &file));
    outlive_last_rank(), fails_to_sync = argument;
    MPI_File_close(&file);
}

static void size_after_a_crash(void) {
    MPI_Offset bytes;
    open_as("tide", NEW);
    OK(MPI_File_set_atomicity(file, 1) || MPI_File_write_at(file, rank, "x", 1, MPI_CHAR, IGNORE));
    outlive_last_rank();
    CHECK(!MPI_File_get_size(file, &bytes) && bytes == size, "it has no size");
    MPI_File_close(&file);
}

static void append_after_a_failed_close(void) {
    open_as("tide", NEW);
    OK((rank == 0 && append()) || MPI_File_sync(file));
    if (rank == 0) {
        CHECK(MPI_File_close(&file), "the close has succeeded");
        announce("closed");
    } else {
        await("closed"), append(), MPI_File_close(&file);
        int first = -1;
        CHECK(read(open("tide", O_RDONLY), &first, sizeof first) > 0 && first == 0, "a synced record is gone");
        puts("the record stands"), fflush(stdout), announce("checked");
    }
    await("checked");
}

/* The ranks reach one file through two mounts, each with its own cache and locks. */
static void turns_on_two_mounts(void) {
    OK(MPI_File_open(MPI_COMM_SELF, rank ? "b/log" : "a/log", MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    for (int turn = 0; turn < 4; turn++) {
        OK(MPI_File_sync(file) || MPI_Barrier(WORLD) || MPI_File_sync(file));
        OK(turn % 2 == rank && (MPI_File_seek(file, 0, MPI_SEEK_END) || MPI_File_write(file, "x", 1, MPI_CHAR, IGNORE)));
    }
    OK(MPI_File_sync(file) || MPI_Barrier(WORLD));
    close_and_expect_size("server/log", 4);
}

/* So do these, and change the same page at once. A client that caches would write its old copy of the other's byte back. */
static void at_once_on_two_mounts(void) {
    char bytes[2];
    OK(MPI_File_open(MPI_COMM_SELF, rank ? "d/page" : "c/page", MPI_MODE_RDWR, MPI_INFO_NULL, &file));
    OK(MPI_File_read_at(file, rank, bytes, 1, MPI_CHAR, IGNORE) || MPI_Barrier(WORLD));
    OK(MPI_File_write_at(file, rank, "ab" + rank, 1, MPI_CHAR, IGNORE) || MPI_Barrier(WORLD));
    OK(MPI_File_sync(file) || MPI_Barrier(WORLD) || MPI_File_sync(file));
    OK(MPI_File_read_at(file, 0, bytes, 2, MPI_CHAR, IGNORE));
    CHECK(!memcmp(bytes, "ab", 2), "the file has the bytes %d and %d", bytes[0], bytes[1]);
    OK(MPI_File_close(&file));
}

static void *hear_of_crash(void *unused) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    CHECK(MPI_Recv(NULL, 0, MPI_BYTE, 2, 0, WORLD, IGNORE), "rank 2 sends nothing");
    announce("heard");
    return unused;
}

static bool row_holds(int row, char letter) {
    char bytes[4096];
    int descriptor = open("tide", O_RDONLY);
    bool is_whole = pread(descriptor, bytes, sizeof bytes, row * sizeof bytes) == sizeof bytes;
    close(descriptor);
    return is_whole && bytes[0] == letter && !memcmp(bytes, bytes + 1, sizeof bytes - 1);
}

/* Rank 0 stalls with the others' data in hand, and rank 2 crashes. Rank 2 may have done all its part by then, so rank 0's call
 * is sure to fail only if rank 0 has heard of the crash before it goes on. With an argument it does not wait for that.
 * It may then succeed, but only with all the data in the file. */
static void stalled_aggregator(void) {
    static char data[2][4096];
    MPI_Datatype row;
    MPI_Type_contiguous(sizeof data[0], MPI_CHAR, &row);
    open_as("tide", NEW), view((1 + rank) * sizeof data[0], MPI_CHAR, resized(row, size * sizeof data[0]), "native");
    stalls_in_write = rank == 0;
    memset(data, 'a' + rank, sizeof data);
    pthread_t listener;
    if (rank == 0 && argument)
        announce("heard");
    else if (rank == 0)
        pthread_create(&listener, NULL, hear_of_crash, NULL), pthread_detach(listener);
    if (rank == 2)
        CHECK(!system("(until [ -e stalled ]; do sleep 0.01; done; kill -9 $PPID) &"), "no shell");
    bool has_succeeded = MPI_File_write_all(file, data, sizeof data, MPI_CHAR, IGNORE) == MPI_SUCCESS;
    CHECK(!has_succeeded || (argument && rank == 0), "the write has succeeded");
    for (int index = 0; has_succeeded && index < 2 * size; index++)
        CHECK(row_holds(1 + index, 'a' + index % size), "the write has succeeded without row %d", index);
    if (rank == 1) {
        memset(data, 'n', sizeof data);
        int error = MPI_File_write_at(file, 0, data, 1, MPI_CHAR, IGNORE);
        puts(class_of(error) == MPI_ERR_FILE_IN_USE ? "refused" : "written"), fflush(stdout);
        await("heard"), announce("go"), await("ended");
        error = MPI_File_write_at(file, 0, data, sizeof data[0], MPI_CHAR, IGNORE);
        puts(error ? "refused" : row_holds(2, 'n') ? "written" : "lost"), fflush(stdout), announce("checked");
    }
    announce("ended"), await("checked");
}

static void refused_nonblocking_write(void) {
    MPI_Request request;
    open_as("tide", NEW);
    OK(rank > 0 && MPI_Barrier(WORLD));
    CHECK(MPI_File_iwrite_all(file, &rank, rank ? 1 : -1, MPI_INT, &request) || MPI_Wait(&request, IGNORE), "it succeeded");
    OK((rank == 0 && MPI_Barrier(WORLD)) || MPI_File_close(&file));
}

/* This write takes as long as the next job needs to open the file. */
static void slow_writer(void) {
    static char data[1000];
    open_as("tide", NEW), view(1, MPI_CHAR, resized(MPI_CHAR, 1 << 20), "native"), dawdles_in_write = true;
    OK(MPI_File_write(file, data, sizeof data, MPI_CHAR, IGNORE) || MPI_File_close(&file));
}

static void job_beside_slow_writer(void) {
    await("writing");
    int error = MPI_File_open(WORLD, "tide", NEW, MPI_INFO_NULL, &file);
    announce("go");
    OK(error || MPI_File_close(&file));
}

/* These two are jobs of their own, in one folder. */
static void stalled_writer(void) {
    open_as("tide", NEW), stalls_in_write = true;
    OK(MPI_File_write_at(file, 1, "x", 1, MPI_CHAR, IGNORE) || MPI_File_close(&file));
    announce("ended");
}

static void next_job(void) {
    await("stalled");
    int error = MPI_File_open(WORLD, "tide", NEW, MPI_INFO_NULL, &file);
    announce("go");
    CHECK(class_of(error) == MPI_ERR_FILE_IN_USE, "the file was opened under a stalled write");
    await("ended"), open_as("tide", NEW), close_and_expect_size("tide", 2);
}

int main(int argc, char **argv) {
    static const Case CASES[] = {
        CASE(sync_of_others_data), CASE(error_of_closing), CASE(moved_folder), CASE(removed_sidecar),
        CASE(delete_on_close_of_a_moved_file), CASE(ordered_beside_shared), CASE(seek_beside_writes),
        CASE(pointer_after_failure), CASE(delete_without_inodes), CASE(delete_under_strict_umask), CASE(least_permissions),
        CASE(umask_forbids_writing),
        CASE(names_as_given), CASE(interleaved_longs), CASE(external_extents), CASE(programs_lock), CASE(size_in_atomic_mode),
        CASE(collective_read_without_size), CASE(replaced_while_opened), CASE(printed_error), CASE(no_room_to_unlock),
        CASE(operation_behind_a_file_call), CASE(write_in_outage), CASE(queued_writes), CASE(stalled_writer), CASE(next_job),
        CASE(two_failed_writes), CASE(records_with_longs), CASE(close_after_shrink), CASE(size_after_a_crash),
        CASE(slow_writer), CASE(job_beside_slow_writer), CASE(append_after_a_failed_close), CASE(turns_on_two_mounts),
        CASE(at_once_on_two_mounts),
        CASE(stalled_aggregator), CASE(refused_nonblocking_write)};
    return chdir(getenv("FOLDER")) || run_case(argc, argv, CASES, LENGTH(CASES));
}
