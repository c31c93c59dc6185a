/* To be preloaded into examples/tidal. A rank dies as it removes the mark of the only checkpoint on disk, which is the first of it to go. It also says
 * when it syncs the directory $PARENT. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int unlink(const char *path) {
    int result = unlinkat(AT_FDCWD, path, 0);
    if (strstr(path, "/confirmed"))
        raise(SIGKILL);
    return result;
}

int fsync(int file) {
    struct stat own, parent;
    if (fstat(file, &own) == 0 && stat(getenv("PARENT"), &parent) == 0 && own.st_ino == parent.st_ino)
        dprintf(STDERR_FILENO, "the parent is synced\n");
    return syscall(SYS_fsync, file);
}
