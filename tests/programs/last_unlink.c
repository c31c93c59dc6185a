/* To be preloaded into examples/tidal. Rank 0 dies as it removes the checkpoint of step 560, which is the last. It also says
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
    if (strstr(path, "/step-560-") && strcmp(strrchr(path, '.'), ".0") == 0)
        raise(SIGKILL);
    return result;
}

int fsync(int file) {
    struct stat own, parent;
    if (fstat(file, &own) == 0 && stat(getenv("PARENT"), &parent) == 0 && own.st_ino == parent.st_ino)
        dprintf(STDERR_FILENO, "the parent is synced\n");
    return syscall(SYS_fsync, file);
}
