/* To be preloaded into a program in the resilient loop. Its processes crash $CRASHES times in all, at random: in or soon after
 * a commit, or as spares that are being restored. Each crash first adds a byte to the file $TALLY: `c` or `r`.
 *
 * With $NODE_RANKS each crash takes a whole node of so many. Every 25th is then a pause that outlasts the job's patience: `p`. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/file.h>
#include <time.h>
#include <unistd.h>

static unsigned draw(unsigned choices) {
    unsigned number;
    return getentropy(&number, sizeof number) == 0 ? number % choices : 0;
}

static void signal_after(int number, struct timespec delay) {
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = number}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){.it_value = delay}, NULL);
}

/* Under `shoal run` a node is a process group. */
static void strike_node(int number) {
    signal_after(SIGKILL, (struct timespec){.tv_sec = 12});
    kill(0, number == SIGALRM ? SIGKILL : SIGSTOP);
}

static void crash_soon(char occasion) {
    static bool is_doomed;
    int number = getenv("NODE_RANKS") ? SIGALRM : SIGKILL;
    if (number != SIGKILL && getppid() != getpgrp())
        return;
    int tally = open(getenv("TALLY"), O_WRONLY | O_APPEND);
    flock(tally, LOCK_EX);
    if (number != SIGKILL && lseek(tally, 0, SEEK_END) % 25 == 24)
        number = SIGVTALRM, occasion = 'p';
    if (!is_doomed && lseek(tally, 0, SEEK_END) < atoi(getenv("CRASHES")) && write(tally, &occasion, 1) == 1) {
        is_doomed = true;
        if (number != SIGKILL)
            signal(number, strike_node);
        /* From 10 us to 40 ms, with each doubling as likely. */
        signal_after(number, (struct timespec){.tv_nsec = (10000L + draw(10000)) << draw(12)});
    }
    close(tally);
}

static bool is_replacement(void) {
    int flag;
    MPIX_Is_replacement(&flag);
    return flag;
}

int MPIX_Checkpoint_commit(void) {
    static int commits;
    int size;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    /* The storm begins once a checkpoint is on disk, since it may take a rank together with its partner. */
    if (!is_replacement() && ++commits <= 2)
        return PMPIX_Checkpoint_commit() || (commits == 1 && MPIX_Checkpoint_wait());
    if (draw(getenv("NODE_RANKS") ? size / atoi(getenv("NODE_RANKS")) : size) == 0)
        crash_soon('c');
    return PMPIX_Checkpoint_commit();
}

int MPIX_Run_resilient(MPIX_Resilient_function *model, void *context) {
    if (is_replacement() && draw(3) == 0)
        crash_soon('r');
    return PMPIX_Run_resilient(model, context);
}
