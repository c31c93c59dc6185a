/* Once armed, the next write is interrupted by a signal whose handler aborts. */
#include <mpi.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Thread_local int is_armed;

static void call_abort(int signal) { MPI_Abort(MPI_COMM_WORLD, 7); }

void arm_(void) {
    signal(SIGUSR1, call_abort);
    is_armed = 1;
}

ssize_t write(int file, const void *bytes, size_t count) {
    if (is_armed) {
        is_armed = 0;
        raise(SIGUSR1);
    }
    return syscall(SYS_write, file, bytes, count);
}
