/* What the scenario asks of this process. */
#pragma once

#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>

#include "record.h"

enum { COMPUTE_S = 12 };

static char *directory, **settings;
static int process;
static double began_s;

static const char *setting(const char *name) {
    size_t length = strlen(name);
    for (char **each = settings; *each; each++)
        if (!strncmp(*each, name, length) && (*each)[length] == '=') return *each + length + 1;
    return "";
}

static int number(const char *name) { return atoi(setting(name)); }
static bool is_me(const char *name) { return *setting(name) && number(name) == process; }

/* On a poor network large calls would take all the time that a run has. */
static int capped(int words) { return number("most_words") && words > number("most_words") ? number("most_words") : words; }

static bool awaits_file(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", directory, setting("until_file"));
    return *setting("until_file") && access(path, F_OK);
}

static bool is_past(const char *name_ms) { return now_s() - began_s > number(name_ms) * 1e-3; }

static void nap(int signal_number) {
    (void)signal_number;
    sleep(COMPUTE_S);
}

/* Has the kernel kill, stop or interrupt this process a moment from now, inside the call that follows. */
static void set_trap(const char *call) {
    static atomic_flag set = ATOMIC_FLAG_INIT;
    if (!is_me("trapped") || strcmp(setting("trap_in"), call) || atomic_flag_test_and_set(&set)) return;
    bool kills = !strcmp(setting("trap"), "kill"), naps = !strcmp(setting("trap"), "nap");
    if (naps) signal(SIGALRM, nap);
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = kills ? SIGKILL : naps ? SIGALRM : SIGSTOP};
    struct itimerspec delay = {.it_value.tv_nsec = 1000L * number("trap_us")};
    timer_t timer;
    timer_create(CLOCK_MONOTONIC, &event, &timer);
    record("fault", "'kind':'%s','delay_s':%de-6", setting("trap"), number("trap_us"));
    timer_settime(timer, 0, &delay, NULL);
}
