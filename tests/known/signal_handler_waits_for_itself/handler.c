#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void on_alarm(int signal) {
    puts("BUG: the call has not ended after 12 s");
    _exit(0);
}

static void on_fault(int signal) {
    puts("staged");
    alarm(12);
    MPI_Barrier(MPI_COMM_WORLD);
    _exit(0);
}

int main(void) {
    int mine = 0;
    MPI_Init(NULL, NULL);
    signal(SIGALRM, on_alarm);
    signal(SIGSEGV, on_fault);
    /* The copy faults while this thread holds the engine's lock. */
    MPI_Sendrecv(&mine, 1, MPI_INT, 0, 0, (void *)(1 << 16), 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
