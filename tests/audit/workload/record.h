/* One process's record: a line of JSON for each event, written at once so that it outlives a SIGKILL. */
#pragma once

#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static FILE *record_file;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

/* The format gives JSON members, with ' in place of ". */
__attribute__((format(printf, 2, 3))) static void record(const char *event, const char *format, ...) {
    char members[4096];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(members, sizeof members, format, arguments);
    va_end(arguments);
    for (char *quote = members; (quote = strchr(quote, '\''));) *quote = '"';
    fprintf(record_file, "{\"event\":\"%s\",\"at_s\":%.6f,%s}\n", event, now_s(), members);
    fflush(record_file);
}

/* Opens the record, before MPI_Init. Returns the launcher's number for this process, and 1000 more for a newcomer. */
static int record_open(const char *directory) {
    char path[4096];
    int process = atoi(getenv("PMI_RANK")) + (getenv("SHOAL_JOIN") ? 1000 : 0);
    snprintf(path, sizeof path, "%s/%d.%d.jsonl", directory, process, getpid());
    if (!(record_file = fopen(path, "w"))) abort();
    record("start", "'process':%d,'node':'%s','pid':%d", process, getenv("SHOAL_NODE"), getpid());
    return process;
}

/* Numbers calls, so that an exit can refer to its entry. */
static int next_id(void) {
    static _Atomic int id;
    return ++id;
}

/* `result` is a JSON value. Returns the error's class. */
static int record_exit(int id, int code, const char *result) {
    char text[MPI_MAX_ERROR_STRING] = "";
    int class = MPI_SUCCESS, length;
    if (code != MPI_SUCCESS) {
        MPI_Error_class(code, &class);
        MPI_Error_string(code, text, &length);
    }
    for (char *special = text; (special = strpbrk(special, "\"'\\\n"));) *special = ' ';
    record("exit", "'id':%d,'error':%d,'text':'%s','result':%s", id, class, text, result);
    return class;
}

/* Says which files of /dev/shm this process maps, since other jobs may have files there too. */
static void record_shared_files(void) {
    char line[1024], path[1024];
    FILE *maps = fopen("/proc/self/maps", "r");
    while (fgets(line, sizeof line, maps)) {
        const char *found = strstr(line, "/dev/shm/");
        if (found && sscanf(found, "%s", path) == 1) record("maps", "'path':'%s'", path);
    }
    fclose(maps);
}
