/* trial LOG CALL [LATE_RANK]: repeats a transpose or a halo exchange until it fails, and judges nothing.
 *
 * Each rank appends "looping RANK NOW_S" to LOG as it begins, and "failed RANK ENTRY_S EXIT_S TEXT" at its first error.
 * After each halo or checked transpose it appends "done RANK ENTRY_S EXIT_S". A wrong result aborts the job.
 * LATE_RANK computes once for longer than any error may take, so that no data crosses its links meanwhile. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { TRANSPOSE_BYTES = 48 << 20, SHORT_BLOCK_BYTES = 2048, SIDES = 4, EDGE_WORDS = 512, STEP_US = 200000, LATE_STEP = 3, LATE_S = 22 };

static int log_file, rank, size, late_rank = -1;
static double entry_s;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9;
}

static int note(int code) {
    if (!code) dprintf(log_file, "done %d %.3f %.3f\n", rank, entry_s, now_s());
    return code;
}

static int checked_transposes(void) {
    enum { WORDS = SHORT_BLOCK_BYTES / sizeof(int) };
    int *sent = calloc(size, SHORT_BLOCK_BYTES), *received = calloc(size, SHORT_BLOCK_BYTES), code = MPI_SUCCESS;
    for (int step = 0; !code; step++) {
        for (int i = 0; i < size * WORDS; i++) sent[i] = step + rank + size * i;
        entry_s = now_s();
        code = note(MPI_Alltoall(sent, WORDS, MPI_INT, received, WORDS, MPI_INT, MPI_COMM_WORLD));
        for (int i = 0; i < size * WORDS && !code; i++)
            if (received[i] != step + i / WORDS + size * (rank * WORDS + i % WORDS)) MPI_Abort(MPI_COMM_WORLD, 1);
    }
    return code;
}

static int transposes(void) {
    int bytes = TRANSPOSE_BYTES / size, code = MPI_SUCCESS;
    char *sent = calloc(size, bytes), *received = calloc(size, bytes);
    while (!code) {
        entry_s = now_s();
        code = MPI_Alltoall(sent, bytes, MPI_BYTE, received, bytes, MPI_BYTE, MPI_COMM_WORLD);
    }
    return code;
}

static int halos(MPI_Comm grid) {
    static int sent[EDGE_WORDS], received[SIDES][EDGE_WORDS];
    int code = MPI_SUCCESS;
    for (int step = 0; !code; step++) {
        usleep(STEP_US);
        if (step == LATE_STEP && rank == late_rank) sleep(LATE_S);
        for (int word = 0; word < EDGE_WORDS; word++) sent[word] = step;
        entry_s = now_s();
        code = note(MPI_Neighbor_allgather(sent, EDGE_WORDS, MPI_INT, received, EDGE_WORDS, MPI_INT, grid));
        for (int side = 0; side < SIDES && !code; side++)
            if (received[side][EDGE_WORDS - 1] != step) MPI_Abort(grid, 1);
    }
    return code;
}

int main(int argc, char **argv) {
    if (argc < 3) return fputs("usage: trial LOG transpose|checked|halo [LATE_RANK]\n", stderr), 2;
    if (argc > 3) late_rank = atoi(argv[3]);
    log_file = open(argv[1], O_WRONLY | O_CREAT | O_APPEND, 0666);
    int extents[2] = {0, 0}, length;
    bool is_halo = !strcmp(argv[2], "halo");
    MPI_Comm grid = MPI_COMM_NULL;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Dims_create(size, 2, extents);
    int code = is_halo ? MPI_Cart_create(MPI_COMM_WORLD, 2, extents, (int[]){1, 1}, 0, &grid) : MPI_SUCCESS;
    dprintf(log_file, "looping %d %.3f\n", rank, now_s());
    if (!code) code = is_halo ? halos(grid) : strcmp(argv[2], "checked") ? transposes() : checked_transposes();

    double exit_s = now_s();
    char text[MPI_MAX_ERROR_STRING];
    MPI_Error_string(code, text, &length);
    dprintf(log_file, "failed %d %.3f %.3f %.*s\n", rank, entry_s, exit_s, (int)strcspn(text, "\n"), text);
    /* The test ends the job: an exit would tell the others what they should find out for themselves. */
    for (;;) pause();
}
