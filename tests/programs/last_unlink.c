/* To be preloaded into examples/tidal. A rank dies as it hides the only checkpoint on disk from later jobs. It also says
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

int rename(const char *from, const char *to) {
    int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
    if (strstr(to, "/finished-"))
        raise(SIGKILL);
    return result;
}

int fsync(int file) {
    struct stat own, parent;
    if (fstat(file, &own) == 0 && stat(getenv("PARENT"), &parent) == 0 && own.st_ino == parent.st_ino)
        dprintf(STDERR_FILENO, "the parent is synced\n");
    return syscall(SYS_fsync, file);
}
