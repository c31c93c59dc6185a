/* A collective write and read of a 3-D field of doubles, cut into a tile for each rank: field [FILE]
 *
 * "whole" is a plain subarray. In "holes" the land keeps its place in the file but is not written. In "packed" the file
 * has only the sea. The times are those of the page cache, since nothing is synced. */
#include "bench.h"

enum { LEVELS = 32, SIDE = 720, REPEATS = 5, WHOLE = 0, HOLES, PACKED };

/* Continents, and islands of a few cells. */
static int is_land(int x, int y) {
    return seed(x / 90, y / 90, 1) * seed(x / 90, y / 90, 2) >> 62 == 0 ||
           seed(x / 3, y / 3, 3) * seed(x / 3, y / 3, 4) >> 60 == 0;
}

/* One level of this rank's tile. */
static MPI_Datatype level_type(int kind) {
    int grid[2] = {0, 0}, count = 0, place = 0, *places = (int *)allocate(SIDE * SIDE);
    MPI_Datatype cells, level;
    MPI_Dims_create(size, 2, grid);
    int row = rank / grid[1], column = rank % grid[1], starts[2] = {row * SIDE / grid[0], column * SIDE / grid[1]};
    int lengths[2] = {(row + 1) * SIDE / grid[0] - starts[0], (column + 1) * SIDE / grid[1] - starts[1]};
    for (int y = 0; y < SIDE; y++)
        for (int x = 0; x < SIDE; x++) {
            if (!is_land(x, y) && y >= starts[0] && y < starts[0] + lengths[0] && x >= starts[1] && x < starts[1] + lengths[1])
                places[count++] = place;
            place += kind != PACKED || !is_land(x, y);
        }
    if (kind == WHOLE)
        MPI_Type_create_subarray(2, (int[]){SIDE, SIDE}, lengths, starts, MPI_ORDER_C, MPI_DOUBLE, &cells);
    else
        MPI_Type_create_indexed_block(count, 1, places, MPI_DOUBLE, &cells);
    MPI_Type_create_resized(cells, 0, place * sizeof(double), &level);
    MPI_Type_commit(&level), MPI_Type_free(&cells), free(places);
    return level;
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    for (int kind = WHOLE; kind <= PACKED; kind++) {
        MPI_File file;
        MPI_Datatype level = level_type(kind);
        int count, mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
        MPI_Type_size(level, &count), count = count / sizeof(double) * LEVELS;
        uint64_t *data = allocate(count + 1);
        double writes[REPEATS], reads[REPEATS];
        for (int round = 0; round < REPEATS; round++) {
            MPI_File_open(MPI_COMM_WORLD, argc > 1 ? argv[1] : "field.dat", mode, MPI_INFO_NULL, &file);
            MPI_File_set_view(file, 0, MPI_DOUBLE, level, "native", MPI_INFO_NULL);
            fill(data, count, seed(rank, round, kind));
            MPI_Barrier(MPI_COMM_WORLD);
            double start = MPI_Wtime();
            MPI_File_write_at_all(file, 0, data, count, MPI_DOUBLE, MPI_STATUS_IGNORE);
            writes[round] = slowest(MPI_Wtime() - start);
            fill(data, count, 0);
            MPI_Barrier(MPI_COMM_WORLD);
            start = MPI_Wtime();
            MPI_File_read_at_all(file, 0, data, count, MPI_DOUBLE, MPI_STATUS_IGNORE);
            reads[round] = slowest(MPI_Wtime() - start);
            check(data, count, seed(rank, round, kind));
            MPI_File_close(&file);
            MPI_Barrier(MPI_COMM_WORLD);
        }
        const char *name = (const char *[]){"whole", "holes", "packed"}[kind];
        if (rank == 0)
            printf("write_%s us=%.0f\nread_%s us=%.0f\n", name, 1e6 * median(writes, REPEATS), name,
                   1e6 * median(reads, REPEATS));
        MPI_Type_free(&level), free(data);
    }
    return MPI_Finalize();
}
