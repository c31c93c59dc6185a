/* A signal comes while a line is being flushed to `log`, and its handler aborts. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static void end(int number) {
    (void)number;
    abort();
}

static ssize_t write_after_a_signal(void *log, const char *bytes, size_t count) {
    raise(SIGTERM);
    return write(fileno(log), bytes, count);
}

int main(void) {
    FILE *stream = fopencookie(fopen("log", "w"), "w", (cookie_io_functions_t){.write = write_after_a_signal});
    signal(SIGTERM, end);
    fputs("line\n", stream);
    return fflush(stream);
}
