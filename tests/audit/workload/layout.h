/* Blocks of words that lie scattered in a watched buffer, and the datatypes that describe them. */
#pragma once

#include "calls.h"

/* A block lies in runs of `run` words, each followed by `gap` words that are not the library's to touch. */
typedef struct {
    int run, gap;
} Shape;

typedef struct {
    Shape shape;
    int blocks;
    /* A block holds the words that `sender` makes for `key`. Nobody fills one whose sender is MPI_PROC_NULL. */
    int senders[MAX_RANKS], keys[MAX_RANKS], words[MAX_RANKS], offsets[MAX_RANKS];
    Buffer buffer;
} Layout;

static Shape shape_draw(uint64_t random) {
    static const Shape SHAPES[] = {{1, 0}, {1, 0}, {1, 0}, {1, 1}, {1, 2}, {3, 2}, {50, 1}, {1031, 5}};
    return SHAPES[random % 8];
}

static int position(Shape shape, int word) { return word + word / shape.run * shape.gap; }
static int extent(Shape shape, int words) { return words + (words + shape.run - 1) / shape.run * shape.gap; }

/* A committed type of which one element is a whole block. */
static MPI_Datatype block_type(Shape shape, int words) {
    int runs = words / shape.run, lengths[] = {1, words % shape.run};
    MPI_Aint offsets[] = {0, 8L * position(shape, runs * shape.run)};
    MPI_Datatype parts[] = {MPI_DATATYPE_NULL, MPI_DOUBLE}, both, block;
    MPI_Type_vector(runs, shape.run, shape.run + shape.gap, MPI_DOUBLE, &parts[0]);
    MPI_Type_create_struct(2, lengths, offsets, parts, &both);
    MPI_Type_create_resized(both, 0, 8L * extent(shape, words), &block);
    MPI_Type_free(&parts[0]);
    MPI_Type_free(&both);
    MPI_Type_commit(&block);
    return block;
}

static void layout_add(Layout *layout, int sender, int key, int words) {
    layout->senders[layout->blocks] = sender;
    layout->keys[layout->blocks] = key;
    layout->words[layout->blocks++] = words;
}

/* Displaced blocks lie in reverse order, with room between them. */
static void layout_allocate(Layout *layout, int id, bool is_displaced) {
    int end = 0;
    for (int i = 0; i < layout->blocks; i++) {
        int block = is_displaced ? layout->blocks - 1 - i : i;
        layout->offsets[block] = end;
        end += extent(layout->shape, layout->words[block]) + (is_displaced ? 1 + layout->shape.gap : 0);
    }
    layout->buffer = buffer_new(id, end);
}

static void layout_fill(Layout *layout, int block, int key, uint64_t seed, bool with_operands) {
    int words = layout->words[block], sender = layout->senders[block];
    uint64_t *start = layout->buffer.words + layout->offsets[block], *dense = malloc(8L * words + 8);
    with_operands ? fill_operands(dense, words, seed, sender) : fill_block(dense, words, seed, sender, key);
    for (int i = 0; i < words; i++) start[position(layout->shape, i)] = dense[i];
    free(dense);
}

/* Poisons the blocks, and gives their digest. Whatever is not poison then was written outside them. */
static const char *layout_drain(Layout *layout) {
    uint64_t *dense = malloc(8 * layout->buffer.count + 8), *next = dense, changed = 0;
    for (int block = 0; block < layout->blocks; block++) {
        uint64_t *start = layout->buffer.words + layout->offsets[block];
        for (int i = 0; layout->senders[block] != MPI_PROC_NULL && i < layout->words[block]; i++) {
            uint64_t *word = start + position(layout->shape, i);
            *next++ = *word;
            *word = POISON;
        }
    }
    for (size_t i = 0; i < layout->buffer.count; i++) changed |= layout->buffer.words[i] ^ POISON;
    if (changed) record("spilled", "'id':%d", layout->buffer.id);
    const char *result = digest(dense, next - dense);
    free(dense);
    return result;
}
