/* One array that holds the buffers of all pending calls as its columns, as a model's field holds its edges and halos.
 *
 * Every fourth column is the interior, which a thread keeps updating. So a checksum over a gap gives a false alarm,
 * and a write to a gap loses an update or spoils another call's data, even if it puts back what it had read.
 */
#pragma once

#include <fcntl.h>

#include "memory.h"

enum { COLUMNS = 64, COLUMN_WORDS = 1 << 15, INTERIOR_EVERY = 4 };
enum { SWEEP_PAUSE_US = 15000 }; /* Or these threads would take the cores from the audit's other runs. */
typedef enum { ON_THE_HEAP, IN_A_FILE, IN_A_WINDOW } Home;

static struct {
    volatile uint64_t *words; /* Null while the calls have buffers of their own. */
    int run_words;            /* So many words of a column are adjacent. */
    MPI_Datatype run;
    MPI_Win window;
    bool is_taken[COLUMNS];
    _Atomic int latest_id; /* Of a call, to which the record puts down a lost update. */
    _Atomic bool is_closing;
    pthread_t updater;
} field;

static volatile uint64_t *cell(int column, size_t row) {
    return field.words + (row / field.run_words * COLUMNS + column) * field.run_words + row % field.run_words;
}

static void *update_interior(void *nothing) {
    for (uint64_t sweep = 0; !field.is_closing; sweep++, usleep(SWEEP_PAUSE_US)) {
        uint64_t lost = 0;
        for (size_t row = 0; row < COLUMN_WORDS; row++)
            for (int column = 0; column < COLUMNS; column += INTERIOR_EVERY) lost |= (*cell(column, row))++ ^ (POISON + sweep);
        if (!lost) continue;
        record("spilled", "'id':%d", field.latest_id);
        break;
    }
    return nothing;
}

static void open_field(Home home, int run_words, const char *directory) {
    size_t bytes = sizeof(uint64_t) * COLUMNS * COLUMN_WORDS;
    void *words = NULL;
    MPI_Datatype adjacent;
    MPI_Comm node;
    if (home == ON_THE_HEAP) words = malloc(bytes);
    else if (home == IN_A_FILE) {
        char path[4096];
        snprintf(path, sizeof path, "%s/field.%d", directory, getpid());
        int file = open(path, O_RDWR | O_CREAT, 0600);
        if (file < 0 || unlink(path) || ftruncate(file, bytes)) abort();
        words = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        close(file);
    } else if (!MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node)) {
        MPI_Win_allocate_shared(bytes, 1, MPI_INFO_NULL, node, &words, &field.window);
        MPI_Comm_free(&node);
    }
    if (!words || words == MAP_FAILED) abort();
    poison((Buffer){words, COLUMNS * COLUMN_WORDS, 0});
    field.words = words, field.run_words = run_words;
    MPI_Type_contiguous(run_words, MPI_DOUBLE, &adjacent);
    MPI_Type_create_resized(adjacent, 0, sizeof(uint64_t) * COLUMNS * run_words, &field.run);
    MPI_Type_commit(&field.run);
    MPI_Type_free(&adjacent);
    if (pthread_create(&field.updater, NULL, update_interior, NULL)) abort();
}

static void close_field(void) {
    field.is_closing = true;
    pthread_join(field.updater, NULL);
    if (field.window) MPI_Win_free(&field.window);
    field.words = NULL;
}

/* Copies a buffer into the first free column, and returns that. */
static int move_to_column(Buffer buffer) {
    int column = 0;
    while (column < COLUMNS && (column % INTERIOR_EVERY == 0 || field.is_taken[column])) column++;
    if (column == COLUMNS || buffer.count > COLUMN_WORDS) abort();
    field.is_taken[column] = true, field.latest_id = buffer.id;
    uint64_t changed = 0;
    for (size_t row = 0; row < buffer.count; row++) changed |= *cell(column, row) ^ POISON, *cell(column, row) = buffer.words[row];
    if (changed) record("touched", "'id':%d", buffer.id);
    return column;
}

/* An input must be as it was. A late write to the column shows when it is next taken. */
static void move_from_column(int column, Buffer buffer, bool is_input) {
    uint64_t changed = 0;
    for (size_t row = 0; row < buffer.count; row++) {
        if (is_input) changed |= buffer.words[row] ^ *cell(column, row);
        else buffer.words[row] = *cell(column, row);
        *cell(column, row) = POISON;
    }
    if (changed) record("spilled", "'id':%d", buffer.id);
    field.is_taken[column] = false;
}
