/* The faults of seeds.py, which come in FAULTS. Each strikes once, and only after the one before. MARKS names a folder for notes. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "faults.h"

static const char *path_of(char path[static 4096], const char *name, int number) {
    snprintf(path, 4096, number < 0 ? "%s/%s" : "%s/%s-%d", getenv("MARKS"), name, number);
    return path;
}

int has_mark(const char *name, int number) {
    return access(path_of((char[4096]){0}, name, number), F_OK) == 0;
}

void put_mark(const char *name) {
    close(open(path_of((char[4096]){0}, name, -1), O_CREAT | O_WRONLY, 0600));
}

static int claim(const char *name, int number) {
    return mkdir(path_of((char[4096]){0}, name, number), 0700) == 0;
}

int next_fault(struct fault *fault) {
    const char *rest = getenv("FAULTS");
    int length;
    for (fault->index = 0; sscanf(rest, " %15[^:]:%d:%15s%n", fault->moment, &fault->rank, fault->victim, &length) == 3; fault->index++) {
        if (!has_mark("struck", fault->index))
            return 1;
        rest += length;
    }
    return 0;
}

int count_store_call(int index) {
    int file = open(path_of((char[4096]){0}, "calls", index), O_CREAT | O_WRONLY | O_APPEND, 0600);
    int count = write(file, ".", 1) == 1 ? lseek(file, 0, SEEK_CUR) : 0;
    close(file);
    return count;
}

void strike(const struct fault *fault, int keeper) {
    int is_keeper = keeper == getpid();
    if (!claim("struck", fault->index))
        return;
    /* Any fault ends a job that has yet to come to the loop. */
    if (!has_mark("entered", -1))
        claim("ended", fault->index);
    if (!strcmp(fault->victim, "pause")) {
        claim("paused", keeper);
        kill(keeper, SIGSTOP), kill(getpid(), SIGSTOP);
        return;
    }
    if (!strcmp(fault->victim, "model") || !strcmp(fault->victim, "keeper")) {
        kill(fault->victim[0] == 'k' ? keeper : getpid(), SIGKILL);
    } else {
        claim("ended", fault->index);
        /* A model that exits without MPI_Finalize ends its job. */
        if (!strcmp(fault->victim, "job") && !is_keeper)
            _exit(9);
        put_mark("kill-all");
    }
    for (;;)
        pause();
}

static void *strike_later(void *fault) {
    usleep(atoi(getenv("SEED")) * 7919L % 30000);
    strike(fault, getppid());
    return NULL;
}

void reach(const char *moment, int rank) {
    static struct fault later;
    struct fault fault;
    if (!next_fault(&fault) || fault.rank != rank || strcmp(fault.moment, moment))
        return;
    if (strcmp(moment, "timer"))
        return strike(&fault, getppid());
    later = fault;
    pthread_create(&(pthread_t){0}, NULL, strike_later, &later);
}
