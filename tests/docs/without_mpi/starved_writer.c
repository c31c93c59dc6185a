/* One thread crashes while another, which is flushing a line to `log`, does not run. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static atomic_int is_flushing;

static ssize_t write_late(void *log, const char *bytes, size_t count) {
    is_flushing = 1;
    sleep(4);
    return write(fileno(log), bytes, count);
}

static void *flush_a_line(void *log) {
    FILE *stream = fopencookie(log, "w", (cookie_io_functions_t){.write = write_late});
    fputs("line\n", stream);
    fflush(stream);
    return NULL;
}

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, flush_a_line, fopen("log", "w"));
    while (!is_flushing)
        usleep(1000);
    return raise(SIGSEGV);
}
