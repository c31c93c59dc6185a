/* Two threads meet at an awkward moment of the ending. Each of the files fort.10 and fort.11 in $FOLDER is to get one line.
 * On a busy machine the moment may be missed, which loses no line. */
#include "check.h"

#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio_ext.h>
#include <sys/syscall.h>

/* The library halts threads with this signal, which the C library's functions neither block nor show. */
static const uint64_t HALT = 1ULL << (33 - 1), ALL = UINT64_MAX, NONE = 0;
static FILE *file;
static atomic_int step;

static void set_mask(const uint64_t *mask) { syscall(SYS_rt_sigprocmask, SIG_SETMASK, mask, NULL, sizeof *mask); }

static void take_step(void) { step++; }

static void await_step(int number) {
    while (step < number)
        usleep(1000);
}

static void spin(double seconds) {
    for (double start = MPI_Wtime(); MPI_Wtime() < start + seconds;)
        continue;
}

static void *idle(void) {
    for (;;)
        pause();
    return NULL;
}

static void start(void *(*work)(void *)) { pthread_create(&(pthread_t){0}, NULL, work, NULL); }

static void put_lines(void) {
    CHECK(chdir(getenv("FOLDER")) == 0, "no folder");
    fputs("line\n", file = fopen("fort.10", "w")), fputs("line\n", fopen("fort.11", "w"));
}

static int ends[2], kept_file;

/* For a while the file's descriptor is a full pipe's, and no signal ends the write. */
static void *write_slowly(void *unused) {
    (void)unused, set_mask(&ALL), take_step();
    syscall(SYS_write, fileno(file), "x", 1);
    dup2(kept_file, fileno(file)), set_mask(&NONE);
    return idle();
}

/* While this one runs and does not answer, the ending does not give up on the other. */
static void *end_the_write(void *unused) {
    (void)unused, set_mask(&ALL), take_step();
    for (uint64_t pending = 0; !(pending & HALT);)
        syscall(SYS_rt_sigpending, &pending, sizeof pending);
    spin(0.15);
    syscall(SYS_read, ends[0], (char[4096]){0}, 4096);
    while (lseek(fileno(file), 0, SEEK_CUR) < 0)
        continue;
    set_mask(&NONE);
    return idle();
}

static void aborts_during_a_slow_write(void) {
    put_lines();
    CHECK(pipe2(ends, O_NONBLOCK) == 0, "no pipe");
    while (write(ends[1], (char[4096]){0}, 4096) > 0)
        continue;
    fcntl(ends[1], F_SETFL, 0), kept_file = dup(fileno(file)), dup2(ends[1], fileno(file));
    start(write_slowly), start(end_the_write), await_step(2);
    MPI_Abort(WORLD, 7);
}

/* It replaces the C library's. A thread that has had a request to end first reads the clock as it decides whether to put that off. */
static _Thread_local bool is_next_reading_slow;
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (is_next_reading_slow)
        is_next_reading_slow = false, take_step(), await_step(3), usleep(50000);
    return syscall(SYS_clock_gettime, clock, time);
}

static ssize_t write_when_signalled(void *unused, const char *bytes, size_t count) {
    (void)unused, take_step(), await_step(2), take_step(), raise(SIGTERM);
    return write(fileno(file), bytes, count);
}

static cookie_write_function_t *writer = write_when_signalled;

static void *flush_a_line(void *unused) {
    FILE *stream = fopencookie(unused, "w", (cookie_io_functions_t){.write = writer});
    fputs("line\n", stream), fflush(stream);
    return idle();
}

static void two_threads_are_signalled(void) {
    put_lines(), __fpurge(file);
    start(flush_a_line), await_step(1);
    is_next_reading_slow = true, raise(SIGTERM), idle();
}

/* The thread stands in for one that gets no core for `argument` milliseconds: it could run, but takes no signal. */
static ssize_t write_late(void *unused, const char *bytes, size_t count) {
    (void)unused, set_mask(&ALL), take_step(), spin(argument / 1000.0), set_mask(&NONE);
    return write(fileno(file), bytes, count);
}

static void aborts_beside_a_starved_writer(void) {
    if (rank > 0)
        idle();
    put_lines(), __fpurge(file);
    writer = write_late, start(flush_a_line), await_step(1);
    MPI_Abort(WORLD, 7);
}

int main(int argc, char **argv) {
    const Case cases[] = {CASE(aborts_during_a_slow_write), CASE(two_threads_are_signalled),
                          CASE(aborts_beside_a_starved_writer)};
    return run_case(argc, argv, cases, LENGTH(cases));
}
