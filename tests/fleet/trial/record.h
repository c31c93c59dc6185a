/* A machine's record: three files that its ranks share. Nothing is buffered, so it outlives a SIGKILL.
 *
 *   log    one line for each event, appended
 *   texts  each distinct error text, after its digest
 *   slots  one struct slot for each process, mapped, so that keeping it current costs no system call */
#pragma once

#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

struct slot {
    uint32_t process, node, epoch, entered, sent, shared_kib, padding[2];
};

static const char *directory;
static int log_file;
static volatile struct slot *slot;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static uint64_t mix(uint64_t a, uint64_t b) {
    uint64_t x = (a + 1) * 0x9e3779b97f4a7c15 + b;
    x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
    x = (x ^ x >> 32) * 0xd6e8feb86659fd93;
    return x ^ x >> 32;
}

static uint32_t digest_of(const char *text) {
    uint64_t digest = 0;
    while (*text) digest = mix(digest, *text++);
    return digest;
}

static void require(bool holds, const char *what) {
    if (holds) return;
    perror(what);
    exit(2);
}

static FILE *open_record(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", directory, name);
    FILE *file = fopen(path, "a+");
    require(file, path);
    return file;
}

/* One write, so that the lines of different ranks do not interleave. */
__attribute__((format(printf, 1, 2))) static void record(const char *format, ...) {
    char line[1024];
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(line, sizeof line - 1, format, arguments);
    va_end(arguments);
    require(write(log_file, line, strlen(strcat(line, "\n"))) > 0, "log");
}

static uint32_t record_text(const char *text) {
    uint32_t digest = digest_of(text), known = ~digest;
    FILE *texts = open_record("texts");
    while (known != digest && fscanf(texts, "%x%*[^\n]", &known) == 1) continue;
    if (known != digest) dprintf(fileno(texts), "%x %s\n", digest, text);
    fclose(texts);
    return digest;
}

static void begin_record(int process, const char *node) {
    mkdir(directory, 0777);
    log_file = fileno(open_record("log"));
    FILE *slots = open_record("slots");
    struct slot first = {.process = process, .node = digest_of(node)};
    require(write(fileno(slots), &first, sizeof first) == sizeof first, "slots");
    off_t at = lseek(fileno(slots), 0, SEEK_CUR) - sizeof first, page = sysconf(_SC_PAGESIZE);
    char *mapped = mmap(NULL, page, PROT_READ | PROT_WRITE, MAP_SHARED, fileno(slots), at - at % page);
    require(mapped != MAP_FAILED, "slots");
    slot = (struct slot *)(mapped + at % page);
    fclose(slots);
}
