/* Preloaded into keepers and models, it lets a fault strike just before any call that changes the store. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "faults.h"

static void before(const char *one, const char *other) {
    struct fault fault;
    char name[16];
    int is_on_store = strstr(one, "shoal-set-aside") || strstr(other, "shoal-set-aside");
    if (!is_on_store || !next_fault(&fault) || fault.moment[0] != 'c')
        return;
    if (count_store_call(fault.index) != atoi(fault.moment + 1))
        return;
    FILE *own = fopen("/proc/self/comm", "r");
    int is_keeper = fgets(name, sizeof name, own) && !strcmp(name, "shoal-keeper\n");
    fclose(own);
    strike(&fault, is_keeper ? getpid() : getppid());
}

#define REAL(function) ((__typeof__(function) *)dlsym(RTLD_NEXT, #function))

int rename(const char *from, const char *to) {
    return before(from, to), REAL(rename)(from, to);
}

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    return before(from, to), REAL(linkat)(from_folder, from, to_folder, to, flags);
}

int mkdir(const char *path, mode_t mode) {
    return before(path, ""), REAL(mkdir)(path, mode);
}

int unlink(const char *path) {
    return before(path, ""), REAL(unlink)(path);
}

int rmdir(const char *path) {
    return before(path, ""), REAL(rmdir)(path);
}
