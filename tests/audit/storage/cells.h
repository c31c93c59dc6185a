/* Files and windows are both used as an array of cells. Each write gives some cells a stamp, and a read records the stamps that it finds. */
#pragma once

#include "../player/memory.h"
#include "../workload/settings.h"

enum { CELLS = 96, STEPS = 3, MIXED = -1 };

/* One use of a file or window, from its opening to its closing. */
typedef struct {
    MPI_Comm comm;
    int group, rank, size, number;
    int store;       /* Names the file or window. */
    int collectives; /* How many this rank has entered in this leg. */
} Leg;

/* A cell has a run of words on each level. A level has a run for every cell. */
typedef struct {
    int run_words, levels;
} Shape;

/* One rank's cells in one step. Its buffer has them level by level. */
typedef struct {
    Shape shape;
    int count, cells[CELLS];
    Buffer buffer;
} Share;

static uint64_t draw(int key, int purpose) { return mix(mix(mix(number("seed")) + key) + purpose); }

/* Stamps rise from step to step, and are never 0. */
static int stamp_of(const Leg *leg, int step) { return 1 + STEPS * leg->number + step; }

/* Each word tells its own place, so that data at a wrong offset shows. What nobody has written is zero. */
static uint64_t word_of(const Share *share, size_t index, uint64_t stamp) {
    size_t run = index / share->shape.run_words, level = run / share->count;
    uint64_t place = (level * CELLS + share->cells[run % share->count]) * share->shape.run_words + index % share->shape.run_words;
    return stamp ? stamp << 32 | place : 0;
}

/* Deals the cells out at random. A write leaves about a third of them to nobody, as holes. */
static Share deal(const Leg *leg, Shape shape, int stamp, bool writes) {
    Share share = {.shape = shape};
    int hands = writes ? leg->size * 3 / 2 : leg->size;
    for (int cell = 0; cell < CELLS; cell++)
        if ((int)(draw(stamp, 2 * cell + writes) % hands) == leg->rank) share.cells[share.count++] = cell;
    share.buffer = take_buffer(0, (size_t)share.count * shape.run_words * shape.levels);
    if (writes) {
        for (size_t i = 0; i < share.buffer.count; i++) share.buffer.words[i] = word_of(&share, i, stamp);
        seal(share.buffer);
    }
    return share;
}

static const char *as_json(const int *numbers, int count) {
    static char text[12 * CELLS];
    int length = sprintf(text, "[");
    for (int i = 0; i < count; i++) length += sprintf(text + length, i ? ",%d" : "%d", numbers[i]);
    return strcat(text, "]");
}

static const char *stamps_found(const Share *share) {
    int stamps[CELLS], run_words = share->shape.run_words;
    for (int i = 0; i < share->count; i++) stamps[i] = share->buffer.words[i * run_words] >> 32;
    for (size_t i = 0; i < share->buffer.count; i++) {
        int *stamp = &stamps[i / run_words % share->count];
        if (share->buffer.words[i] != word_of(share, i, *stamp)) *stamp = MIXED;
    }
    return as_json(stamps, share->count);
}

/* Records an entry. `share` is null for a call that moves no data. */
static int enter(Leg *leg, const char *call, const char *way, bool is_collective, const Share *share, int stamp) {
    int id = next_id();
    char sequence[16] = "null";
    if (is_collective) sprintf(sequence, "%d", 100 * leg->number + leg->collectives++);
    record("enter", "'id':%d,'group':%d,'call':'%s','way':'%s','sequence':%s,'store':%d,'stamp':%d,'cells':%s", id, leg->group,
           call, way, sequence, leg->store, stamp, share ? as_json(share->cells, share->count) : "[]");
    if (leg->number == number("trap_leg")) set_trap(call);
    return id;
}

static int enter_collective(Leg *leg, const char *call) { return enter(leg, call, "", true, NULL, 0); }

/* Records the exit of a read or write, and takes its buffer away. */
static int leave_access(int id, int code, const Share *share, bool writes) {
    int error = record_exit(id, code, code || writes ? "null" : stamps_found(share));
    give_back(share->buffer, error);
    return error;
}
