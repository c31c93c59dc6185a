/* How much shared memory the library holds on this node. */
#ifndef NODE_MEMORY_H
#define NODE_MEMORY_H

#include "check.h"

#include <dirent.h>
#include <sys/stat.h>

/* The pages of the node's file that exist, whoever has touched them. */
static inline long shared_kib(void) {
    long kib = -1;
    DIR *files = opendir("/proc/self/fd");
    CHECK(files, "cannot list the open files");
    for (struct dirent *file; kib < 0 && (file = readdir(files));) {
        char target[64] = "";
        struct stat status;
        if (readlinkat(dirfd(files), file->d_name, target, sizeof target - 1) > 0 && strstr(target, "shoal-node") &&
            !fstat(atoi(file->d_name), &status))
            kib = status.st_blocks / 2;
    }
    closedir(files);
    CHECK(kib >= 0, "the node's file is not open");
    return kib;
}

#endif
