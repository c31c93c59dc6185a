/* How long a job on one machine has gone without a core, for tests that time it beside other users. */
#pragma once
#include "check.h"

#include <fcntl.h>
#include <glob.h>

static int machine_stat, thread_stats[256];
static size_t watched_threads;

/* A collective. Threads that start later are not counted. */
static inline void watch_core_waits(void) {
    int pids[size];
    MPI_Allgather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, WORLD);
    machine_stat = open("/proc/stat", O_RDONLY);
    for (int each = 0; each < size; each++) {
        char pattern[64];
        glob_t paths;
        sprintf(pattern, "/proc/%d/task/*/schedstat", pids[each]);
        glob(pattern, 0, NULL, &paths);
        for (size_t i = 0; i < paths.gl_pathc && watched_threads < LENGTH(thread_stats); i++)
            thread_stats[watched_threads++] = open(paths.gl_pathv[i], O_RDONLY);
        globfree(&paths);
    }
}

static inline double number_in(int file, const char *format) {
    char text[256] = "";
    double number;
    return pread(file, text, sizeof text - 1, 0) > 0 && sscanf(text, format, &number) == 1 ? number : 0;
}

/* How long the kernel has kept the job's threads waiting for a core, and the machine's host its average core. */
static inline double seconds_without_a_core(void) {
    double stolen_ticks = number_in(machine_stat, "cpu %*s %*s %*s %*s %*s %*s %*s %lf");
    double seconds = stolen_ticks / sysconf(_SC_CLK_TCK) / sysconf(_SC_NPROCESSORS_ONLN);
    for (size_t i = 0; i < watched_threads; i++)
        seconds += 1e-9 * number_in(thread_stats[i], "%*s %lf");
    return seconds;
}
