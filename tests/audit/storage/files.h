/* A leg on a file. Several legs use each file, so its holes hold what earlier ones wrote, before a fault too. */
#pragma once

#include <fcntl.h>
#include <sys/statvfs.h>

#include "cells.h"

enum { LEGS_PER_FILE = 3 };
enum { COLLECTIVE, NONBLOCKING, SPLIT, INDEPENDENT, FILE_WAYS };

static Shape shape_of_file(int store) { return (Shape[]){{1, 200}, {37, 20}, {512, 2}, {2048, 1}}[draw(store, -1) % 4]; }

static MPI_Offset bytes_of_file(int store) { return 8L * CELLS * shape_of_file(store).run_words * shape_of_file(store).levels; }

/* The file of store -1 is the ballast that fills the disk. */
static const char *path_of(int store) {
    static char path[4096];
    snprintf(path, sizeof path, "%s/disk/%d", directory, store);
    return path;
}

/* In the first leg and about half of the others, leaves less room than the file needs. */
static void tend_ballast(const Leg *leg) {
    if (!unlink(path_of(-1))) record("disk", "'is_full':false");
    if (leg->number && draw(leg->number, -2) % 2) return;
    record("disk", "'is_full':true");
    struct statvfs disk;
    int ballast = open(path_of(-1), O_CREAT | O_WRONLY, 0600);
    if (ballast < 0 || fstatvfs(ballast, &disk)) abort();
    off_t room = draw(leg->number, -3) % (bytes_of_file(leg->store) / 2);
    if (posix_fallocate(ballast, 0, disk.f_bavail * disk.f_frsize - room) || close(ballast)) abort();
}

static int set_view(Leg *leg, MPI_File file, const Share *share) {
    int run_words = share->shape.run_words, starts[CELLS];
    MPI_Datatype runs, level;
    for (int i = 0; i < share->count; i++) starts[i] = share->cells[i] * run_words;
    MPI_Type_create_indexed_block(share->count, run_words, starts, MPI_UINT64_T, &runs);
    MPI_Type_create_resized(runs, 0, 8 * CELLS * run_words, &level);
    MPI_Type_commit(&level);
    int id = enter_collective(leg, "set_view");
    int error = record_exit(id, MPI_File_set_view(file, 0, MPI_UINT64_T, level, "native", MPI_INFO_NULL), "null");
    MPI_Type_free(&runs);
    MPI_Type_free(&level);
    return error;
}

static int write_file(MPI_File file, int way, Buffer data) {
    MPI_Request request;
    if (way == COLLECTIVE) return MPI_File_write_at_all(file, 0, data.words, data.count, MPI_UINT64_T, MPI_STATUS_IGNORE);
    if (way == INDEPENDENT) return MPI_File_write(file, data.words, data.count, MPI_UINT64_T, MPI_STATUS_IGNORE);
    int code = way == SPLIT ? MPI_File_write_all_begin(file, data.words, data.count, MPI_UINT64_T)
                            : MPI_File_iwrite_all(file, data.words, data.count, MPI_UINT64_T, &request);
    if (code) return code;
    return way == SPLIT ? MPI_File_write_all_end(file, data.words, MPI_STATUS_IGNORE) : MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int read_file(MPI_File file, int way, Buffer data) {
    MPI_Request request;
    if (way == COLLECTIVE) return MPI_File_read_at_all(file, 0, data.words, data.count, MPI_UINT64_T, MPI_STATUS_IGNORE);
    if (way == INDEPENDENT) return MPI_File_read(file, data.words, data.count, MPI_UINT64_T, MPI_STATUS_IGNORE);
    int code = way == SPLIT ? MPI_File_read_all_begin(file, data.words, data.count, MPI_UINT64_T)
                            : MPI_File_iread_all(file, data.words, data.count, MPI_UINT64_T, &request);
    if (code) return code;
    return way == SPLIT ? MPI_File_read_all_end(file, data.words, MPI_STATUS_IGNORE) : MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int access_file(Leg *leg, MPI_File file, int stamp, bool writes) {
    static const char *const WAYS[] = {"collective", "nonblocking", "split", "independent"};
    Share share = deal(leg, shape_of_file(leg->store), stamp, writes);
    int error = set_view(leg, file, &share), way = draw(stamp, -4 - writes) % FILE_WAYS;
    if (error) return give_back(share.buffer, error), error;
    int id = enter(leg, writes ? "write" : "read", WAYS[way], way != INDEPENDENT, &share, stamp);
    return leave_access(id, (writes ? write_file : read_file)(file, way, share.buffer), &share, writes);
}

/* Keeps the first error that calls for a recovery. After a full disk the file can still be used. */
static void note(int *first, int error) {
    if (!*first && error != MPI_ERR_NO_SPACE) *first = error;
}

/* Makes all its calls whatever errors they return, as a program that does not check would. */
static int use_file(Leg *leg) {
    MPI_File file;
    if (leg->rank == 0 && number("fills_disk")) tend_ballast(leg);
    record("shape", "'store':%d,'run_words':%d", leg->store, shape_of_file(leg->store).run_words);
    /* Small blocks give a collective call several rounds. */
    MPI_Info hints;
    MPI_Info_create(&hints);
    if (draw(leg->number, -7) % 2) MPI_Info_set(hints, "cb_buffer_size", "32768");
    int id = enter_collective(leg, "open"), mode = MPI_MODE_CREATE | MPI_MODE_RDWR;
    int error = record_exit(id, MPI_File_open(leg->comm, path_of(leg->store), mode, hints, &file), "null");
    MPI_Info_free(&hints);
    if (error) return error;
    id = enter_collective(leg, "set_size");
    note(&error, record_exit(id, MPI_File_set_size(file, bytes_of_file(leg->store)), "null"));
    id = enter_collective(leg, "set_atomicity");
    note(&error, record_exit(id, MPI_File_set_atomicity(file, draw(leg->number, -6) % 5 == 0), "null"));
    for (int step = 0; step < STEPS; step++) {
        note(&error, access_file(leg, file, stamp_of(leg, step), true));
        id = enter_collective(leg, "sync");
        note(&error, record_exit(id, MPI_File_sync(file), "null"));
        note(&error, access_file(leg, file, stamp_of(leg, step), false));
    }
    id = enter_collective(leg, "close");
    note(&error, record_exit(id, MPI_File_close(&file), "null"));
    return error;
}
