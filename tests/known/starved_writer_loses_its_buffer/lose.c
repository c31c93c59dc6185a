/* One thread crashes while another, which is flushing a line, takes no signal for 3 s. */
#define _GNU_SOURCE
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static atomic_int is_flushing;

static ssize_t write_late(void *log, const char *bytes, size_t count) {
    uint64_t all = UINT64_MAX, before;
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all, &before, sizeof all);
    is_flushing = 1;
    for (time_t until = time(NULL) + 4; time(NULL) < until;)
        continue;
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &before, NULL, sizeof before);
    return write(fileno(log), bytes, count);
}

static void *flush_a_line(void *log) {
    FILE *stream = fopencookie(log, "w", (cookie_io_functions_t){.write = write_late});
    fputs("line\n", stream), fflush(stream);
    return NULL;
}

int main(void) {
    pthread_t thread;
    MPI_Init(NULL, NULL);
    pthread_create(&thread, NULL, flush_a_line, fopen("log", "w"));
    while (!is_flushing)
        usleep(1000);
    return raise(SIGSEGV);
}
