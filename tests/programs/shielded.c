/* A program that gets a shield under Hydra. Its argument is the number by which Hydra knows it. Without one, it has been given
 * both ends of a pipe, as 80 and 90. */
#include <mpi.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile sig_atomic_t warnings;

static void count(int signal) {
    warnings += signal == SIGRTMIN;
}

/* The shield passes on the lower signal first, so a copy of that cannot come later. */
static void await(int signal) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, signal);
    sigtimedwait(&set, NULL, &(struct timespec){.tv_sec = 20}) == signal ? puts("passed on") : puts("lost");
}

static void send_as_a_stranger(pid_t to, int signal) {
    if (fork() == 0)
        _exit(kill(to, signal));
    wait(NULL);
}

static int close_the_pipe(void) {
    close(90);
    return puts(poll(&(struct pollfd){.fd = 80, .events = POLLIN}, 1, 20000) == 1 ? "ended" : "still open") < 0;
}

int main(int argc, char **argv) {
    if (argc == 1)
        return close_the_pipe();
    MPI_Comm rest;
    sigset_t last;
    sigemptyset(&last), sigaddset(&last, SIGRTMIN + 1);
    sigprocmask(SIG_BLOCK, &last, NULL);
    sigaction(SIGRTMIN, &(struct sigaction){.sa_handler = count, .sa_flags = SA_RESTART}, NULL);
    MPI_Init(&argc, &argv);
    MPIX_Comm_shrink(MPI_COMM_WORLD, &rest);
    kill(0, SIGRTMIN);
    send_as_a_stranger(atoi(argv[1]), SIGRTMIN + 1);
    await(SIGRTMIN + 1);
    printf("warnings: %d\n", warnings);
    return MPI_Finalize();
}
