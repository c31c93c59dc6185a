/* A timer's handler opens a file while the set-up allocates. The model crashes once. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

static void touch(int signal) {
    (void)signal;
    close(open("heartbeat", O_WRONLY | O_CREAT | O_APPEND, 0600));
}

static int model(void *context) {
    if (!mkdir("fault", 0700)) raise(SIGSEGV);
    return context ? MPI_ERR_ARG : MPI_SUCCESS;
}

int main(void) {
    MPI_Init(NULL, NULL);
    signal(SIGALRM, touch);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
    for (int turn = 0; turn < 5000000; turn++) {
        void *volatile block = malloc(5000 + turn % 1000);
        free(block);
    }
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
