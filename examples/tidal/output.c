#include "output.h"

/* A square of `cells` on a side, whose corner is at `x` and `y` in a field of `width` by `height`. */
static MPI_Datatype square(int cells, int x, int y, int width, int height) {
    enum { DOUBLES = sizeof(Cell) / sizeof(double) };
    MPI_Datatype type;
    MPI_Type_create_subarray(3, (int[]){height, width, DOUBLES}, (int[]){cells, cells, DOUBLES},
                             (int[]){y, x, 0}, MPI_ORDER_C, MPI_DOUBLE, &type);
    MPI_Type_commit(&type);
    return type;
}

static int replace_contents(MPI_File file, MPI_Datatype in_bay, const Cell *field, MPI_Datatype in_field) {
    TRY(MPI_File_set_size(file, 0));
    TRY(MPI_File_set_view(file, 0, MPI_DOUBLE, in_bay, "native", MPI_INFO_NULL));
    return MPI_File_write_all(file, field, 1, in_field, MPI_STATUS_IGNORE);
}

int output_write(const Forecast *f) {
    if (!f->options.output)
        return MPI_SUCCESS;
    MPI_File file;
    TRY(MPI_File_open(f->comm, f->options.output, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file));

    const Tile *tile = &f->ocean.tile;
    int n = tile->cells;
    MPI_Datatype in_bay = square(n, tile->column * n, tile->row * n, tile->columns * n, tile->rows * n);
    MPI_Datatype without_halo = square(n, 1, 1, n + 2, n + 2);
    int written = replace_contents(file, in_bay, f->ocean.now, without_halo);
    MPI_Type_free(&in_bay);
    MPI_Type_free(&without_halo);

    /* A full disk may show only here. */
    int closed = MPI_File_close(&file);
    return written != MPI_SUCCESS ? written : closed;
}
