/* What the library holds. All anonymous memory but the program's buffer is put down to it, the C runtime's
 * too. A node's shared memory is the sum of its ranks' proportional shares. */
#pragma once

#include "load.h"
#include <dirent.h>

enum { BIN_KIB = 32, BINS = 256 };

static long peak_kib;

static long field_kib(const char *path, const char *name) {
    char line[256];
    long kib = -1;
    FILE *file = fopen(path, "r");
    require(file, path);
    while (kib < 0 && fgets(line, sizeof line, file))
        if (!strncmp(line, name, strlen(name))) kib = atol(line + strlen(name));
    fclose(file);
    return kib;
}

/* Also raises the phase's peak, so phases call it when they are busiest. */
static long sample_private_kib(void) {
    long kib = field_kib("/proc/self/status", "RssAnon:") - buffer.bytes / 1024;
    if (kib > peak_kib) peak_kib = kib;
    return kib;
}

static int open_sockets(void) {
    int sockets = 0;
    struct stat status;
    DIR *files = opendir("/proc/self/fd");
    require(files, "/proc/self/fd");
    for (struct dirent *file; (file = readdir(files));)
        sockets += !fstatat(dirfd(files), file->d_name, &status, 0) && S_ISSOCK(status.st_mode);
    closedir(files);
    return sockets;
}

static long node_shared_kib(void) {
    long kib = 0;
    FILE *slots = open_record("slots");
    for (struct slot other; fread(&other, sizeof other, 1, slots);)
        if (other.node == slot->node) kib += other.shared_kib;
    fclose(slots);
    return kib;
}

/* Rounded up to a bin. */
static int median_kib(long kib) {
    int counts[BINS] = {0}, bin = 0;
    counts[kib / BIN_KIB < BINS ? kib / BIN_KIB : BINS - 1] = 1;
    COLLECTIVE(MPI_Allreduce(MPI_IN_PLACE, counts, BINS, MPI_INT, MPI_SUM, group.comm));
    for (int below = 0; (below += counts[bin]) * 2 < group.size;) bin++;
    return (bin + 1) * BIN_KIB;
}

/* Rank 0, which receives the flood, is given apart from the others. */
static void describe_memory(char *text, size_t room) {
    release_buffer();
    long kib = sample_private_kib();
    slot->shared_kib = field_kib("/proc/self/smaps_rollup", "Pss_Shmem:");
    int median = median_kib(kib);
    double most[] = {group.rank ? kib : 0, group.rank ? peak_kib : 0, node_shared_kib(),
                     field_kib("/proc/meminfo", "Shmem:"), open_sockets()};
    COLLECTIVE(MPI_Allreduce(MPI_IN_PLACE, most, 5, MPI_DOUBLE, MPI_MAX, group.comm));
    snprintf(text, room,
             "private_kib median=%d max=%.0f peak=%.0f rank0=%ld rank0_peak=%ld | shared_kib node=%.0f "
             "machine=%.0f | sockets max=%.0f",
             median, most[0], most[1], kib, peak_kib, most[2], most[3], most[4]);
    peak_kib = 0;
}
