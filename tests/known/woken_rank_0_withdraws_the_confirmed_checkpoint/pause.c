/* Only times a SIGSTOP: it comes once in the job, as a main thread is about to list one run's folder for the second time in a row. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    static char last[4096];
    if (gettid() == getpid() && strstr(path, "/run-")) {
        int file = strcmp(path, last) == 0 ? open("paused", O_WRONLY | O_CREAT | O_EXCL, 0600) : -1;
        snprintf(last, sizeof last, "%s", path);
        if (file >= 0)
            dprintf(file, "%d\n", getpid()), close(file), raise(SIGSTOP);
    }
    return ((DIR * (*)(const char *)) dlsym(RTLD_NEXT, "opendir"))(path);
}
