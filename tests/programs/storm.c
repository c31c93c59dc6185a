/* To be preloaded into a program in the resilient loop. Its ranks crash with their keepers $CRASHES times in all, at random: in or soon after
 * a commit, or as they are being restored. Each crash first adds a byte to the file $TALLY: `c` or `r`.
 *
 * With $NODE_RANKS each crash takes a whole node of so many. Every 25th is then a pause that outlasts the job's patience: `p`. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/syscall.h>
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

static char due_occasion;

/* Returns false if the storm is over. */
static bool enter_in_tally(void) {
    /* By `open`, a set-up that is repeated would get a draft of the file. */
    int tally = syscall(SYS_openat, AT_FDCWD, getenv("TALLY"), O_WRONLY | O_APPEND);
    flock(tally, LOCK_EX);
    if (getenv("NODE_RANKS") && lseek(tally, 0, SEEK_END) % 25 == 24)
        due_occasion = 'p';
    bool is_entered = lseek(tally, 0, SEEK_END) < atoi(getenv("CRASHES")) && write(tally, &due_occasion, 1) == 1;
    close(tally);
    return is_entered;
}

/* It counts only now, since another crash may end this model before its time has come. Under `shoal run` a node is a process group. */
static void strike(int number) {
    if (!number || !enter_in_tally())
        return;
    if (!getenv("NODE_RANKS"))
        kill(getppid(), SIGKILL), raise(SIGKILL);
    signal_after(SIGKILL, (struct timespec){.tv_sec = 12});
    kill(0, due_occasion == 'p' ? SIGSTOP : SIGKILL);
}

static void crash_soon(char occasion) {
    if (due_occasion || (getenv("NODE_RANKS") && getppid() != getpgrp()))
        return;
    due_occasion = occasion;
    signal(SIGALRM, strike);
    /* From 10 us to 40 ms, with each doubling as likely. */
    signal_after(SIGALRM, (struct timespec){.tv_nsec = (10000L + draw(10000)) << draw(12)});
}

/* Whether this is the one of so many ranks or nodes. */
static bool is_picked(unsigned times) {
    int size;
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    return draw(times * size / (getenv("NODE_RANKS") ? atoi(getenv("NODE_RANKS")) : 1)) == 0;
}

static bool is_replacement(void) {
    int flag;
    MPIX_Is_replacement(&flag);
    return flag;
}

int MPIX_Checkpoint_commit(void) {
    static int commits;
    /* The storm begins once a checkpoint is on disk, since it may take a rank together with its partner. */
    if (!is_replacement() && ++commits <= 2)
        return PMPIX_Checkpoint_commit() || (commits == 1 && MPIX_Checkpoint_wait());
    if (is_picked(1))
        crash_soon('c');
    return PMPIX_Checkpoint_commit();
}

int MPIX_Run_resilient(MPIX_Resilient_function *model, void *context) {
    /* A third of the recoveries are hit. */
    if (is_replacement() && is_picked(3))
        crash_soon('r');
    return PMPIX_Run_resilient(model, context);
}
