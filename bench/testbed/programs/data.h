/* What a transpose carries: `noise`, which cannot be compressed, or `ocean`, which compresses like a tide
 * with 30% land. */
#pragma once
#include "common.h"

typedef struct {
    void (*fill)(uint64_t *words, size_t count, uint64_t key);
    long (*differs)(const uint64_t *words, size_t count, uint64_t key);
} Data;

enum { LAND_PERCENT = 30, LONGEST_RUN = 256 };
#define ROUGHNESS 0x1p-7 /* of the wave's height. The bits below that are noise */

/* A line across a sea, in runs that are each land or water. Land is exactly zero. Water is a long wave, with
 * noise. */
typedef struct {
    uint64_t key, draws;
    double height, slope;
} Transect;

/* Uniform between -1 and 1. */
static inline double draw(Transect *line) {
    return (int64_t)mix(line->key, line->draws++) * 0x1p-63;
}

static inline Transect transect(uint64_t key) {
    Transect line = {key};
    line.height = draw(&line), line.slope = draw(&line);
    return line;
}

/* Writes the next run, of `most` points at most, and returns its length. As on a coast, most runs are short.
 */
static inline size_t next_run(Transect *line, uint64_t *words, size_t most) {
    uint64_t choice = mix(line->key, line->draws++);
    size_t count = 1 + (choice >> 32) % (LONGEST_RUN >> choice % 8);
    if (count > most)
        count = most;
    if ((choice >> 8) % 100 < LAND_PERCENT)
        return memset(words, 0, 8 * count), count;
    for (size_t i = 0; i < count; i++) {
        line->slope -= 0.03 * line->height, line->height += 0.03 * line->slope;
        double value = line->height + ROUGHNESS * draw(line);
        memcpy(words + i, &value, 8);
    }
    return count;
}

static inline void fill_ocean(uint64_t *words, size_t count, uint64_t key) {
    Transect line = transect(key);
    for (size_t at = 0; at < count;)
        at += next_run(&line, words + at, count - at);
}

static inline long differs_from_ocean(const uint64_t *words, size_t count, uint64_t key) {
    Transect line = transect(key);
    uint64_t run[LONGEST_RUN];
    for (size_t at = 0, length; at < count; at += length)
        if (length = next_run(&line, run, count - at), memcmp(run, words + at, 8 * length))
            return 1;
    return 0;
}

static inline Data data_named(const char *name) {
    if (!strcmp(name, "ocean"))
        return (Data){fill_ocean, differs_from_ocean};
    if (strcmp(name, "noise"))
        fprintf(stderr, "the data is noise or ocean, not %s\n", name), MPI_Abort(MPI_COMM_WORLD, 2);
    return (Data){fill, differs};
}
