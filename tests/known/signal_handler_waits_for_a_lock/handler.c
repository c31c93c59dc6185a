#define _GNU_SOURCE
#include <malloc.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

void *__libc_malloc(size_t bytes);

static _Thread_local volatile int is_armed;

static void say(const char *line) {
    if (write(STDOUT_FILENO, line, strlen(line)) < 0) _exit(2);
}

static void on_alarm(int signal) {
    say("BUG: the call has not ended after 12 s\n");
    _exit(0);
}

static void on_signal(int signal) {
    MPI_Info info;
    MPI_Comm comm;
    say("staged\n");
    alarm(12);
    MPI_Info_create(&info);
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    _exit(0);
}

static ssize_t interrupt(void *cookie, const char *text, size_t bytes) {
    raise(SIGUSR1);
    return bytes;
}

void *malloc(size_t bytes) {
    if (is_armed) {
        is_armed = 0;
        raise(SIGUSR1);
    }
    return __libc_malloc(bytes);
}

int main(int argc, char **argv) {
    MPI_Init(NULL, NULL);
    signal(SIGALRM, on_alarm);
    signal(SIGUSR1, on_signal);
    if (strcmp(argv[1], "heap") == 0) {
        /* The statistics are printed under the heap's lock. */
        stderr = fopencookie(NULL, "w", (cookie_io_functions_t){.write = interrupt});
        setvbuf(stderr, NULL, _IONBF, 0);
        malloc_stats();
    } else {
        /* The list of freed handles grows under the table's lock. The heap's is not held. */
        MPI_Info info;
        MPI_Info_create(&info);
        is_armed = 1;
        MPI_Info_free(&info);
        is_armed = 0;
    }
    return MPI_Finalize();
}
