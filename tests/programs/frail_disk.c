/* A preloaded library that makes the disk under the current directory fail. All processes count their operations together.
 *
 *   FAIL_AT   the number of the operation that fails
 *   POWER_AT  that of the one before which the power goes. Every process then dies at its next
 *   FAIL_ON   a part of a name, on which every operation fails
 *   STALL_ON  one on which every operation waits until there is a file `go`
 *   PAUSE_ON  one of a folder. The first main thread to list that twice stops in between, and so does its keeper. The file `paused` has their ids
 *
 * Each sync of a file copies it to ../durable/INODE, so that a test can take from each file what was never synced.
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function))dlsym(RTLD_NEXT, #function))

static long setting(const char *name) {
    return getenv(name) ? atol(getenv(name)) : 1L << 40;
}

static bool fails(const char *path) {
    char here[4096];
    if (path[0] == '/' && getcwd(here, sizeof here) && strncmp(path, here, strlen(here)) != 0)
        return false;
    int tally = open("../operations", O_WRONLY | O_CREAT | O_APPEND, 0600);
    long number = write(tally, ".", 1) == 1 ? lseek(tally, 0, SEEK_CUR) : 0;
    close(tally);
    if (number >= setting("POWER_AT")) {
        /* A model's keeper loses its power too. */
        if (getenv("PMI_SHOAL_KEEPER"))
            kill(getppid(), SIGKILL);
        kill(getpid(), SIGKILL);
    }
    while (getenv("STALL_ON") && strstr(path, getenv("STALL_ON")) && access("go", F_OK) != 0)
        usleep(1000);
    errno = EIO;
    return number == setting("FAIL_AT") || (getenv("FAIL_ON") && strstr(path, getenv("FAIL_ON")));
}

int fsync(int descriptor) {
    char link[64], path[4096] = "", durable[64];
    struct stat facts;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (fstat(descriptor, &facts) != 0)
        return -1;
    if (readlink(link, path, sizeof path - 1) > 0 && fails(path))
        return -1;
    if (S_ISREG(facts.st_mode)) {
        snprintf(durable, sizeof durable, "../durable/%lu", facts.st_ino);
        int source = open(link, O_RDONLY), copy = open(durable, O_WRONLY | O_CREAT, 0600);
        flock(copy, LOCK_EX);
        while (sendfile(copy, source, NULL, 1 << 20) > 0) {}
        /* The number may have been that of a longer file. */
        if (ftruncate(copy, lseek(copy, 0, SEEK_CUR)) != 0)
            abort();
        close(copy);
        close(source);
    }
    return 0;
}

int fdatasync(int descriptor) {
    return fsync(descriptor);
}

DIR *opendir(const char *path) {
    static char last[4096];
    if (getenv("PAUSE_ON") && strstr(path, getenv("PAUSE_ON")) && gettid() == getpid()) {
        int note = strcmp(path, last) == 0 ? open("paused", O_WRONLY | O_CREAT | O_EXCL, 0600) : -1;
        snprintf(last, sizeof last, "%s", path);
        if (note >= 0)
            dprintf(note, "%d %d\n", getppid(), getpid()), close(note), kill(getppid(), SIGSTOP), raise(SIGSTOP);
    }
    return REAL(opendir)(path);
}

int mkdir(const char *path, mode_t mode) {
    return fails(path) ? -1 : REAL(mkdir)(path, mode);
}

int rename(const char *from, const char *to) {
    return fails(from) ? -1 : REAL(rename)(from, to);
}

int unlink(const char *path) {
    return fails(path) ? -1 : REAL(unlink)(path);
}

int unlinkat(int folder, const char *path, int flags) {
    return fails(path) ? -1 : REAL(unlinkat)(folder, path, flags);
}

/* Rust opens files by this name. Only those that it may create are counted. */
int counted_open(const char *path, int flags, mode_t mode) __asm__("open64");
int counted_open(const char *path, int flags, mode_t mode) {
    return flags & O_CREAT && fails(path) ? -1 : open(path, flags, mode);
}
