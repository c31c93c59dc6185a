/* The last rank stops between its check of membership and a system call on a file, and wakes after the others have gone on. */
#include "check.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <sys/syscall.h>

#define OK(call) CHECK((call) == MPI_SUCCESS, "it failed")

static bool stops_in_call, lacks_locks;
static int sleeper;
static MPI_Comm survivors;
static MPI_File old, new;

/* These four take the place of the C library's functions. */
#define AFTER_STOP(...) (stops_in_call ? raise(SIGSTOP) : 0, stops_in_call = false, syscall(__VA_ARGS__))

ssize_t pwrite(int file, const void *data, size_t bytes, off_t at) { return AFTER_STOP(SYS_pwrite64, file, data, bytes, at); }

int ftruncate64(int file, off64_t bytes) { return AFTER_STOP(SYS_ftruncate, file, bytes); }

/* Closing first removes the hidden file, which is not the call to stop in. */
int unlink(const char *name) {
    return strstr(name, "tide") ? AFTER_STOP(SYS_unlinkat, AT_FDCWD, name, 0) : unlinkat(AT_FDCWD, name, 0);
}

int fcntl(int file, int command, ...) {
    va_list rest;
    va_start(rest, command);
    void *value = va_arg(rest, void *);
    va_end(rest);
    if (lacks_locks && (command == F_OFD_SETLK || command == F_OFD_GETLK))
        return errno = ENOSYS, -1;
    return syscall(SYS_fcntl, file, command, value);
}

static int create(MPI_Comm comm, const char *name, MPI_File *file) {
    return MPI_File_open(comm, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, file);
}

static int put(MPI_File file, const char *word) { return MPI_File_write_at(file, 0, word, 5, MPI_CHAR, MPI_STATUS_IGNORE); }

static void expect_refusal(int error, const char *advice) {
    char text[MPI_MAX_ERROR_STRING];
    MPI_Error_string(error, text, &(int){0});
    CHECK(class_of(error) == MPI_ERR_FILE_IN_USE && strstr(text, advice) && strstr(text, "tide"), "%s", text);
}

static void open_old(void) {
    MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
    sleeper = getpid();
    MPI_Bcast(&sleeper, 1, MPI_INT, size - 1, WORLD);
    OK(create(WORLD, "tide", &old));
}

static void leave_out_during(void (*change)(void)) {
    if (rank == size - 1) {
        stops_in_call = true;
        change();
        MPI_Finalize();
        exit(0);
    }
    OK(MPIX_Comm_shrink(WORLD, &survivors));
    size--;
}

/* The test reads the file afterwards. */
static void save_and_wake(const char *name) {
    OK(create(survivors, name, &new));
    OK(put(new, "fresh"));
    OK(MPI_File_close(&new));
    for (kill(sleeper, SIGCONT); kill(sleeper, 0) == 0;)
        usleep(10000);
}

static void replace_file(void) {
    double start = MPI_Wtime();
    expect_refusal(create(survivors, "tide", &new), "delete");
    expect_refusal(put(old, "fresh"), "delete");
    CHECK(MPI_Wtime() - start < 10, "the refusals took %.1f s", MPI_Wtime() - start);
    OK(MPI_File_open(survivors, "tide", MPI_MODE_RDONLY, MPI_INFO_NULL, &new));
    OK(MPI_File_close(&new));
    if (rank == 0)
        OK(MPI_File_delete("tide", MPI_INFO_NULL));
    save_and_wake("tide");
}

static void write_alone(void) { put(old, "stale"); }

static void writing(void) { open_old(), leave_out_during(write_alone), replace_file(); }

static void without_locks(void) { lacks_locks = true, writing(); }

/* The runs are far enough apart that each node has an aggregator. */
static void write_together(void) { MPI_File_write_at_all(old, rank << 22, "stale", 5, MPI_CHAR, MPI_STATUS_IGNORE); }

static void aggregating(void) {
    open_old();
    if (rank != size - 1)
        write_together();
    leave_out_during(write_together), replace_file();
}

static void truncate_alone(void) { create(MPI_COMM_SELF, "tide", &new), MPI_File_set_size(new, 0); }

static void truncating(void) { open_old(), leave_out_during(truncate_alone), replace_file(); }

static void avoid_name(void) {
    expect_refusal(MPI_File_delete("tide", MPI_INFO_NULL), "so use another name");
    expect_refusal(create(survivors, "tide", &new), "so use another name");
    save_and_wake("other");
}

static void delete_by_name(void) { MPI_File_delete("tide", MPI_INFO_NULL); }

static void deleting(void) { open_old(), leave_out_during(delete_by_name), avoid_name(); }

static void delete_on_close(void) {
    MPI_File_open(MPI_COMM_SELF, "tide", MPI_MODE_RDONLY | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &new);
    MPI_File_close(&new);
}

static void closing(void) { open_old(), leave_out_during(delete_on_close), avoid_name(); }

static void stop_between_writes(void) { stops_in_call = false, write_alone(), raise(SIGSTOP), write_alone(); }

static void idle(void) { open_old(), leave_out_during(stop_between_writes), save_and_wake("tide"); }

/* No rank fails, and the program has locked the whole file. */
static void locked_by_program(void) {
    open_old();
    CHECK(rank > 0 || lockf(open("tide", O_WRONLY), F_LOCK, 0) == 0, "no lock");
    OK(create(WORLD, "tide", &new));
    OK(put(old, "fresh"));
    OK(MPI_File_set_size(new, 5));
    OK(MPI_File_close(&old));
    OK(MPI_File_close(&new));
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(writing), CASE(without_locks), CASE(aggregating), CASE(truncating),
                                 CASE(deleting), CASE(closing), CASE(idle), CASE(locked_by_program)};
    return chdir(getenv("FOLDER")) || run_case(argc, argv, CASES, LENGTH(CASES));
}
