#include "options.h"

#include <stdio.h>
#include <stdlib.h>

static const char USAGE[] =
    "usage: tidal [OPTION...]\n"
    "  --steps N             timesteps to take (3000)\n"
    "  --tile N              each rank holds N x N cells (16)\n"
    "  --transpose SIZE      bytes that each rank transposes, such as 48MiB; 0 for none (1MiB)\n"
    "  --transpose-every N   steps from one transpose to the next (500)\n"
    "  --blocking            wait for each transpose instead of stepping through it\n"
    "  --pace N              take at most N steps a second (no limit)\n"
    "  --output FILE         write the final state of the whole bay to one file\n"
    "  --survive             survive failures, with checkpoints in memory\n"
    "  --checkpoints DIR     the same, and also save some to a directory that all nodes share\n"
    "  --checkpoint-every N  steps from one checkpoint to the next (500)\n";

enum { MAX_TILE_CELLS = 16384 };
static const int64_t MAX_NUMBER = INT64_C(1) << 40;

static _Noreturn void leave(int status) {
    MPI_Finalize();
    exit(status);
}

/* Reads a whole number with an optional KiB, MiB or GiB. False if it is not one, or is out of range. */
static bool read_number(const char *text, int64_t least, int64_t most, int64_t *number) {
    static const char *const UNITS[] = {"", "KiB", "MiB", "GiB"};
    char *unit;
    long long digits = strtoll(text, &unit, 10);
    for (int power = 0; power < 4 && unit != text; power++) {
        if (strcmp(unit, UNITS[power]) == 0 && digits >= 0 && digits <= most >> 10 * power) {
            *number = digits << 10 * power;
            return *number >= least;
        }
    }
    return false;
}

/* Sets an option that takes a value. False if there is none of that name, or the value does not suit it. */
static bool set(Options *options, const char *name, const char *value) {
    if (strcmp(name, "--steps") == 0)
        return read_number(value, 1, MAX_NUMBER, &options->steps);
    if (strcmp(name, "--tile") == 0)
        return read_number(value, 1, MAX_TILE_CELLS, &options->tile_cells);
    if (strcmp(name, "--transpose") == 0)
        return read_number(value, 0, INT64_C(8) * INT32_MAX, &options->transpose_bytes);
    if (strcmp(name, "--transpose-every") == 0)
        return read_number(value, 1, MAX_NUMBER, &options->transpose_every);
    if (strcmp(name, "--pace") == 0)
        return read_number(value, 1, MAX_NUMBER, &options->pace_per_s);
    if (strcmp(name, "--checkpoint-every") == 0)
        return read_number(value, 1, MAX_NUMBER, &options->checkpoint_every);
    if (strcmp(name, "--output") == 0) {
        options->output = value;
        return *value != '\0';
    }
    if (strcmp(name, "--checkpoints") == 0) {
        options->checkpoints = value;
        options->survive = true;
        return *value != '\0';
    }
    return false;
}

Options options_parse(int argc, char **argv, int rank) {
    Options options = {
        .steps = 3000,
        .tile_cells = 16,
        .transpose_bytes = 1 << 20,
        .transpose_every = 500,
        .checkpoint_every = 500,
    };
    for (int i = 1; i < argc; i++) {
        const char *name = argv[i];
        if (strcmp(name, "--help") == 0) {
            if (rank == 0)
                fputs(USAGE, stdout);
            leave(EXIT_SUCCESS);
        } else if (strcmp(name, "--blocking") == 0) {
            options.blocking = true;
        } else if (strcmp(name, "--survive") == 0) {
            options.survive = true;
        } else {
            const char *value = ++i < argc ? argv[i] : "";
            if (set(&options, name, value))
                continue;
            if (rank == 0)
                fprintf(stderr, "tidal: cannot use %s '%s'; see tidal --help\n", name, value);
            leave(2);
        }
    }
    return options;
}
