/* Adds a line to fort.10 and one to fort.11, and aborts. Unless it is `hidden`, a handler does that as a write begins. */
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

void put(int file), flush_file(int file);

static volatile int is_armed;

static void call_abort(int signal) { MPI_Abort(MPI_COMM_WORLD, 7); }

ssize_t write(int file, const void *bytes, size_t count) {
    if (is_armed)
        is_armed = 0, raise(SIGUSR1);
    return syscall(SYS_write, file, bytes, count);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    signal(SIGUSR1, call_abort);
    put(0), put(1);
    if (!strcmp(argv[1], "hidden"))
        call_abort(0);
    if (!strcmp(argv[1], "closing"))
        MPI_Finalize();
    is_armed = 1;
    if (!strcmp(argv[1], "interrupted"))
        flush_file(0);
    return 0;
}
