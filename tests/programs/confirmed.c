/* Commits and confirms every 10 steps. In the environment:
 *   ENDING  what happens at step 35: "idle" says "ready" and takes steps for ever, with no commit, and each rank
 *           gives its own and its keeper's process id; "return" ends the loop;
 *           "sync" has the last commit written, and then idles; "abort" aborts;
 *           "wait" says "ready", goes on once there is a file `onward`, and idles at step 40;
 *           "signal" has its keeper asked to end, syncs with no look at the result, and ends the loop;
 *           "killall" has a command send the model SIGUSR1, and ends the loop at that; with "raise" it sends that itself;
 *           "timer" ends it at a timer's SIGUSR1, and "copy" once SIGUSR2 and SIGHUP have run the action of SIGUSR1
 */
#include "check.h"

#include <signal.h>
#include <time.h>

static bool ends_by(const char *way) {
    return getenv("ENDING") && strcmp(getenv("ENDING"), way) == 0;
}

static volatile sig_atomic_t is_warned;

static void note_warning(int number) { is_warned = number; }

static void await_a_timer(void) {
    timer_t timer;
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
    CHECK(!timer_create(CLOCK_MONOTONIC, &event, &timer), "there is no timer");
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 1}}, NULL);
    while (!is_warned)
        usleep(1000);
}

/* A commit comes between the copy and the signal. */
static void raise_with_a_copied_action(int number) {
    struct sigaction action;
    sigaction(SIGUSR1, NULL, &action), sigaction(number, &action, NULL);
    MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
    raise(number);
    CHECK(is_warned == number, "signal %d has not run the handler", number);
}

static int model(void *unused) {
    static char field[100000];
    int step = 0;
    (void)unused;
    if (ends_by("killall") || ends_by("raise") || ends_by("timer") || ends_by("copy"))
        signal(SIGUSR1, note_warning);
    fill(field, sizeof field, mix(rank, step));
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("field", field, sizeof field, MPI_BYTE);
    CHECK(is_filled(field, sizeof field, mix(rank, step)), "the field is not that of step %d", step);
    if (rank == 0)
        printf("from %d\n", step);
    while (step < 50) {
        fill(field, sizeof field, mix(rank, ++step));
        if (step % 10 == 0)
            MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        MPI_Barrier(WORLD);
        if (step == 40 && ends_by("wait"))
            for (puts("has waited at step 40"); true;)
                pause();
        if (step != 35)
            continue;
        if (ends_by("signal"))
            kill(getppid(), SIGTERM), MPIX_Checkpoint_sync();
        if (ends_by("killall") || ends_by("raise")) {
            CHECK(ends_by("raise") ? !raise(SIGUSR1) : !system("kill -USR1 $PPID"), "no signal was sent");
            while (!is_warned)
                usleep(1000);
            break;
        }
        if (ends_by("timer"))
            await_a_timer();
        if (ends_by("copy"))
            raise_with_a_copied_action(SIGUSR2), raise_with_a_copied_action(SIGHUP);
        if (ends_by("return") || ends_by("signal") || ends_by("timer") || ends_by("copy"))
            break;
        if (ends_by("abort") && rank == 1)
            MPI_Abort(WORLD, 9);
        if (ends_by("sync")) {
            puts("syncing");
            int code = MPIX_Checkpoint_sync();
            CHECK(code == MPI_SUCCESS, "the class is %s", class_of(code) == MPI_ERR_IO ? "MPI_ERR_IO" : "another");
            MPI_Barrier(WORLD);
        }
        if (ends_by("idle"))
            printf("idling: %d %d %d.\n", rank, getpid(), getppid()), fflush(stdout);
        if (rank == 0 && getenv("ENDING"))
            puts("ready"), fflush(stdout);
        while (ends_by("wait") && access("onward", F_OK) != 0)
            usleep(1000);
        while (getenv("ENDING") && !ends_by("wait"))
            usleep(1000), MPI_Barrier(WORLD);
    }
    return MPI_SUCCESS;
}

static void loop(void) {
    if (getenv("IGNORES_SIGTERM"))
        signal(SIGTERM, SIG_IGN);
    MPIX_Run_resilient(model, NULL);
}

int main(int argc, char **argv) {
    return run_case(argc, argv, (Case[]){CASE(loop)}, 1);
}
