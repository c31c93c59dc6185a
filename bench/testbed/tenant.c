/* Another tenant of a virtual machine's host, which competes for one rank's core.
 *
 * usage: tenant PERCENT PID    (on the core of process PID; it ends with that process)
 *
 * It wants the core about every 2 ms. If the rank sleeps, its virtual core has halted, and the tenant gets the real one
 * for a whole slice, however soon the rank is woken. From a rank that runs it wins the core once in ten tries, and so
 * takes PERCENT of its time. Unlike a hypervisor, it is seen by the rank as a preemption.
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { MEAN_GAP_US = 2000, TRIES_PER_WIN = 10, MOST_PERCENT = 50 };

static double now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec * 1e-3;
}

/* The letter of a process's state, or 0 once it is gone. */
static char state(int stat_file) {
    char text[128] = "";
    const char *name_end = pread(stat_file, text, sizeof text - 1, 0) > 0 ? strrchr(text, ')') : NULL;
    return name_end && name_end[2] != 'Z' ? name_end[2] : 0;
}

int main(int argc, char **argv) {
    double percent = argc == 3 ? atof(argv[1]) : 0;
    if (!(percent > 0 && percent <= MOST_PERCENT))
        return fputs("usage: tenant PERCENT PID, with at most 50 percent\n", stderr), 2;
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/stat", atoi(argv[2]));
    int stat_file = open(path, O_RDONLY);
    if (stat_file < 0 || sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}))
        return perror("tenant"), 1;
    double mean_slice_us = MEAN_GAP_US * TRIES_PER_WIN * percent / (100 - percent);
    srand48(getpid() ^ (long)now_us());
    for (char letter; (letter = state(stat_file)); usleep(2 * MEAN_GAP_US * drand48())) {
        if (letter == 'R' && lrand48() % TRIES_PER_WIN)
            continue;
        for (double end_us = now_us() + 2 * mean_slice_us * drand48(); now_us() < end_us;)
            continue;
    }
    return 0;
}
