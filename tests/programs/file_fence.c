/* The last rank stops between its check of membership and a system call on a file, and wakes after the others have gone on. */
#include "check.h"

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#define OK(call) CHECK((call) == MPI_SUCCESS, "it failed")

static bool stops_in_call, lacks_locks, is_disk_full;
static int sleeper;
static MPI_Comm survivors;
static MPI_File old, new;

/* These take the place of the C library's functions. */
#define AFTER_STOP(...) (stops_in_call ? raise(SIGSTOP) : 0, stops_in_call = false, syscall(__VA_ARGS__))

ssize_t pwrite(int file, const void *data, size_t bytes, off_t at) { return AFTER_STOP(SYS_pwrite64, file, data, bytes, at); }

int ftruncate64(int file, off64_t bytes) { return AFTER_STOP(SYS_ftruncate, file, bytes); }

int rename(const char *from, const char *to) { return AFTER_STOP(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0); }

int mkdir(const char *name, mode_t mode) { return is_disk_full ? errno = ENOSPC, -1 : mkdirat(AT_FDCWD, name, mode); }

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

static void wake(void) {
    for (kill(sleeper, SIGCONT); kill(sleeper, 0) == 0;)
        usleep(10000);
}

/* The test reads the file afterwards. */
static void save_and_wake(void) {
    OK(create(survivors, "tide", &new));
    OK(put(new, "fresh"));
    OK(MPI_File_close(&new));
    wake();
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
    save_and_wake();
}

static void write_alone(void) { put(old, "stale"); }

static void writing(void) { open_old(), leave_out_during(write_alone), replace_file(); }

static void without_locks(void) { lacks_locks = true, writing(); }

static void open_apart(void) { open_old(), MPI_File_close(&old), create(MPI_COMM_SELF, "tide", &old), MPI_Barrier(WORLD); }

static void apart_without_locks(void) { lacks_locks = true, open_apart(), leave_out_during(write_alone), replace_file(); }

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

static void delete_by_name(void) { MPI_File_delete("tide", MPI_INFO_NULL); }

static void deleting(void) { open_old(), leave_out_during(delete_by_name), save_and_wake(); }

static void deleting_without_locks(void) {
    lacks_locks = true;
    open_old(), leave_out_during(delete_by_name);
    if (rank == 0)
        OK(MPI_File_delete("tide", MPI_INFO_NULL));
    save_and_wake();
}

static void deleting_on_full_disk(void) { is_disk_full = true, deleting_without_locks(); }

/* The name is of a link to nothing, which cannot be opened. The survivors remove it without MPI. */
static void deleting_link(void) {
    open_old();
    CHECK(rank != size - 1 || (remove("tide") == 0 && symlink("nothing", "tide") == 0), "no link");
    leave_out_during(delete_by_name);
    CHECK(rank > 0 || remove("tide") == 0, "the link has gone");
    save_and_wake();
}

/* Nothing that the survivors do through MPI cancels the deletion. */
static void deleting_a_replacement(void) {
    open_old(), leave_out_during(delete_by_name);
    CHECK(rank > 0 || (write(creat("draft", 0600), "fresh", 5) == 5 && rename("draft", "tide") == 0), "not replaced");
    MPI_Barrier(survivors), wake();
}

static void delete_on_close(void) {
    MPI_File_open(MPI_COMM_SELF, "tide", MPI_MODE_RDONLY | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &new);
    MPI_File_close(&new);
}

static void closing(void) { open_old(), leave_out_during(delete_on_close), save_and_wake(); }

static void stop_between_writes(void) { stops_in_call = false, write_alone(), raise(SIGSTOP), write_alone(); }

static void idle(void) { open_old(), leave_out_during(stop_between_writes), save_and_wake(); }

static void write_under_lock(void) {
    if (put(old, "stale") != MPI_SUCCESS)
        raise(SIGSTOP);
}

/* The last rank tries to write while rank 0 has locked the whole file, and is left out. Then the lock is released. */
static void locked_by_program(void) {
    open_old();
    int locked = open("tide", O_WRONLY);
    CHECK(rank > 0 || lockf(locked, F_LOCK, 0) == 0, "no lock");
    MPI_Barrier(WORLD);
    leave_out_during(write_under_lock);
    close(locked);
    save_and_wake();
}

/* No rank fails. A lock on the whole file bars it until it is released, and one on the data never does. */
static void locked_for_a_while(void) {
    open_old();
    int locked = open("tide", O_WRONLY);
    CHECK(rank > 0 || lockf(locked, F_LOCK, 0) == 0, "no lock");
    OK(create(WORLD, "tide", &new));
    expect_refusal(MPI_File_set_size(new, 5), "locked the whole file");
    CHECK(rank > 0 || (lockf(locked, F_ULOCK, 0) == 0 && lockf(locked, F_LOCK, 1L << 40) == 0), "no lock");
    MPI_Barrier(WORLD);
    OK(put(old, "fresh"));
    OK(MPI_File_set_size(new, 5));
    OK(MPI_File_close(&old));
    OK(MPI_File_close(&new));
}

/* Ranks that cannot reach each other take turns by these. */
static void announce(const char *event) { close(creat(event, 0600)); }

static void await(const char *event) {
    while (access(event, F_OK))
        usleep(10000);
}

static void await_cut(void) {
    while (MPI_Barrier(WORLD) == MPI_SUCCESS)
        usleep(10000);
}

/* The test cuts the last node off. It still reaches the disk, and has opened the file by itself. */
static void cut_off(void) {
    open_apart(), await_cut();
    if (rank == size - 1) {
        await("saved");
        int error = argument == 0   ? put(old, "stale")
                    : argument == 1 ? MPI_File_set_size(old, 0)
                                    : MPI_File_delete("tide", MPI_INFO_NULL);
        announce(class_of(error) == MPIX_ERR_PROC_FAILED ? "refused" : "not refused"), announce("tried");
        MPI_Finalize();
        exit(0);
    }
    OK(MPIX_Comm_shrink(WORLD, &survivors));
    size--;
    OK(put(old, "fresh"));
    OK(MPI_File_close(&old));
    MPI_Barrier(survivors);
    announce("saved"), await("tried");
    CHECK(access("refused", F_OK) == 0, "the rank that was left out has changed the file");
}

/* The test cuts the job in halves. Neither can leave the other out, so both may save their data. */
static void split_evenly(void) {
    open_apart(), await_cut();
    OK(put(old, "fresh"));
    OK(MPI_File_close(&old));
    while (MPIX_Comm_shrink(WORLD, &survivors) == MPIX_ERR_NO_QUORUM) {}
}

int main(int argc, char **argv) {
    static const Case CASES[] = {CASE(writing), CASE(without_locks), CASE(apart_without_locks), CASE(aggregating),
                                 CASE(truncating), CASE(deleting), CASE(deleting_without_locks), CASE(deleting_on_full_disk),
                                 CASE(deleting_link), CASE(closing), CASE(idle), CASE(locked_by_program),
                                 CASE(locked_for_a_while), CASE(cut_off), CASE(split_evenly), CASE(deleting_a_replacement)};
    return chdir(getenv("FOLDER")) || run_case(argc, argv, CASES, LENGTH(CASES));
}
