#define _POSIX_C_SOURCE 200809L
#include "output.h"

#include <sys/stat.h>

/* A square of `cells` on a side, whose corner is at `x` and `y` in a field of `width` by `height`. */
static MPI_Datatype square(int cells, int x, int y, int width, int height) {
    enum { DOUBLES = sizeof(Cell) / sizeof(double) };
    MPI_Datatype type;
    MPI_Type_create_subarray(3, (int[]){height, width, DOUBLES}, (int[]){cells, cells, DOUBLES},
                             (int[]){y, x, 0}, MPI_ORDER_C, MPI_DOUBLE, &type);
    MPI_Type_commit(&type);
    return type;
}

void output_write(const Forecast *f) {
    if (!f->options.output)
        return;
    /* A paused rank that the job has left out may still write to the old file, so this is a new one. */
    int rank;
    MPI_Comm_rank(f->comm, &rank);
    struct stat old;
    if (rank == 0 && f->options.survive && lstat(f->options.output, &old) == 0 && S_ISREG(old.st_mode))
        MPI_File_delete(f->options.output, MPI_INFO_NULL);
    MPI_File file;
    MPI_File_open(f->comm, f->options.output, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);

    const Tile *tile = &f->ocean.tile;
    int n = tile->cells;
    MPI_Datatype in_bay = square(n, tile->column * n, tile->row * n, tile->columns * n, tile->rows * n);
    MPI_Datatype without_halo = square(n, 1, 1, n + 2, n + 2);
    MPI_File_set_size(file, 0);
    MPI_File_set_view(file, 0, MPI_DOUBLE, in_bay, "native", MPI_INFO_NULL);
    MPI_File_write_all(file, f->ocean.now, 1, without_halo, MPI_STATUS_IGNORE);
    MPI_Type_free(&in_bay);
    MPI_Type_free(&without_halo);
    MPI_File_close(&file);
}
