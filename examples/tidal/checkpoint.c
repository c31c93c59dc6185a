#define _DEFAULT_SOURCE
#include "checkpoint.h"

#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

/* A file is this, then the cells. */
typedef struct {
    uint64_t seal; /* a hash of the name, the rank and all that follows */
    uint64_t digest;
    double time_s, inflow_m3, traffic_m3;
} Header;

typedef struct {
    char text[PATH_MAX];
} Path;

static Path path_of(const Forecast *f, CheckpointName name) {
    Path path;
    snprintf(path.text, sizeof path.text, "%s/step-%" PRId64 "-%016" PRIx64 ".%d", f->options.checkpoints,
             name.step, name.nonce, f->rank);
    return path;
}

static Header header_of(const Forecast *f, CheckpointName name) {
    const Ocean *ocean = &f->ocean;
    uint64_t seal = mix(mix(mix(name.nonce, name.step), forecast_digest(f)), bits_of(ocean->time_s));
    seal = mix(mix(seal, bits_of(ocean->inflow_m3)), bits_of(ocean->traffic_m3));
    return (Header){seal, f->digest, ocean->time_s, ocean->inflow_m3, ocean->traffic_m3};
}

CheckpointName checkpoint_fresh_name(int64_t step) {
    CheckpointName name = {.step = step};
    if (getentropy(&name.nonce, sizeof name.nonce) != 0)
        drop_out("cannot draw a checkpoint's name: %s", strerror(errno));
    return name;
}

/* A new file's entry in its directory needs a sync of its own. */
static bool sync_directory(const char *path) {
    int directory = open(path, O_RDONLY | O_DIRECTORY);
    return directory >= 0 && fsync(directory) == 0 && close(directory) == 0;
}

/* So does the directory's own entry, unless its parent is not ours to read. One rank sees to it. */
static bool sync_parent(const Forecast *f) {
    Path parent;
    snprintf(parent.text, sizeof parent.text, "%s/..", f->options.checkpoints);
    return f->rank != 0 || sync_directory(parent.text) || errno == EACCES;
}

void checkpoint_save(const Forecast *f, CheckpointName name) {
    Path path = path_of(f, name);
    Header header = header_of(f, name);
    size_t length = tile_field_length(&f->ocean.tile);
    mkdir(f->options.checkpoints, 0777); /* if this mattered, opening the file says why */
    FILE *file = fopen(path.text, "wbx");
    bool saved = file && fwrite(&header, sizeof header, 1, file) == 1 &&
                 fwrite(f->ocean.now, sizeof(Cell), length, file) == length && fflush(file) == 0 &&
                 fsync(fileno(file)) == 0 && fclose(file) == 0 && sync_directory(f->options.checkpoints) &&
                 sync_parent(f);
    if (!saved)
        drop_out("cannot write %s: %s", path.text, strerror(errno));
}

static Header read_file(Ocean *ocean, Path path) {
    Header header;
    size_t length = tile_field_length(&ocean->tile);
    FILE *file = fopen(path.text, "rb");
    if (!file)
        drop_out("cannot read %s: %s; all nodes must share that directory", path.text, strerror(errno));
    if (fread(&header, sizeof header, 1, file) != 1 ||
        fread(ocean->now, sizeof(Cell), length, file) != length)
        drop_out("%s is cut short", path.text);
    fclose(file);
    return header;
}

void checkpoint_load(Forecast *f, CheckpointName name) {
    Ocean *ocean = &f->ocean;
    Header header = {0};
    if (name.step > 0)
        header = read_file(ocean, path_of(f, name));
    else
        memset(ocean->now, 0, tile_field_length(&ocean->tile) * sizeof(Cell));
    f->step = name.step;
    f->digest = header.digest;
    ocean->time_s = header.time_s;
    ocean->inflow_m3 = header.inflow_m3;
    ocean->traffic_m3 = header.traffic_m3;
    if (name.step > 0 && header.seal != header_of(f, name).seal)
        drop_out("%s is damaged", path_of(f, name).text);
}

void checkpoint_remove(const Forecast *f, CheckpointName name) {
    if (name.step > 0)
        unlink(path_of(f, name).text);
}
