/* To be preloaded into a program in the resilient loop. Its processes crash $CRASHES times in all, at random: in or soon after
 * a commit, or as spares that are being restored. Each crash first adds a byte to the file $TALLY: `c` or `r`. */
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

static void crash_soon(char occasion) {
    static bool is_doomed;
    int tally = open(getenv("TALLY"), O_WRONLY | O_APPEND);
    flock(tally, LOCK_EX);
    if (!is_doomed && lseek(tally, 0, SEEK_END) < atoi(getenv("CRASHES")) && write(tally, &occasion, 1) == 1) {
        is_doomed = true;
        timer_t timer;
        timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGKILL}, &timer);
        /* From 10 us to 40 ms, with each doubling as likely. */
        long delay_ns = (10000L + draw(10000)) << draw(12);
        timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = delay_ns}, NULL);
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
    if (draw(size) == 0)
        crash_soon('c');
    return PMPIX_Checkpoint_commit();
}

int MPIX_Run_resilient(MPIX_Resilient_function *model, void *context) {
    if (is_replacement() && draw(3) == 0)
        crash_soon('r');
    return PMPIX_Run_resilient(model, context);
}
