/* C's part of crasher.f90. */
#define _GNU_SOURCE
#include <link.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static atomic_int has_lock;

static int keep_the_lock(struct dl_phdr_info *object, size_t bytes, void *unused) {
    for (has_lock = 1;;)
        pause();
}

static void *list_for_ever(void *unused) { return dl_iterate_phdr(keep_the_lock, NULL), unused; }

/* It is called as the crash's output is saved. */
static ssize_t terminate(void *cookie, const char *bytes, size_t count) { return kill(getpid(), SIGTERM), count; }

void stage_and_crash(const char *mishap) {
    if (strcmp(mishap, "locked_loader") == 0) {
        pthread_t thread;
        pthread_create(&thread, NULL, list_for_ever, NULL);
        while (!has_lock)
            usleep(1000);
    } else {
        fputs("line", fopencookie(NULL, "w", (cookie_io_functions_t){.write = terminate}));
    }
    *(volatile int *)NULL = 0;
}
