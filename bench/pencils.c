/* The two transposes of a 3-D FFT in pencils, as mpi4py-fft makes them: an alltoallw of subarrays along each row of a
 * grid of ranks, and one along each column. Arguments: the ranks in a row, and the points along an edge. */
#include "bench.h"

enum { CALLS = 8, AXES = 3 };

/* A rank's part of the cube, whose points are complex. */
typedef struct {
    int starts[AXES], sizes[AXES];
    uint64_t *data;
} Pencil;

static int edge;
static MPI_Datatype point;

static int start_of(int part, int parts) { return (int)((long)edge * part / parts); }

static void divide(Pencil *pencil, int axis, MPI_Comm comm) {
    int part, parts;
    MPI_Comm_rank(comm, &part);
    MPI_Comm_size(comm, &parts);
    pencil->starts[axis] = start_of(part, parts);
    pencil->sizes[axis] = start_of(part + 1, parts) - pencil->starts[axis];
}

static Pencil make_pencil(int first_axis, MPI_Comm first, int second_axis, MPI_Comm second) {
    Pencil pencil = {.sizes = {edge, edge, edge}};
    divide(&pencil, first_axis, first);
    divide(&pencil, second_axis, second);
    pencil.data = allocate(2 * (size_t)pencil.sizes[0] * pencil.sizes[1] * pencil.sizes[2]);
    return pencil;
}

/* Each word holds its position in the cube. */
static void visit(const Pencil *p, int fills) {
    uint64_t *line = p->data;
    for (size_t x = 0; x < (size_t)p->sizes[0]; x++)
        for (size_t y = 0; y < (size_t)p->sizes[1]; y++, line += 2 * p->sizes[2]) {
            uint64_t first = 2 * (((p->starts[0] + x) * edge + p->starts[1] + y) * edge + p->starts[2]);
            fills ? fill(line, 2 * p->sizes[2], first) : check(line, 2 * p->sizes[2], first);
        }
}

/* A pencil's whole axis, in `parts` subarrays. */
static MPI_Datatype *slices(const Pencil *pencil, int axis, int parts) {
    MPI_Datatype *types = (MPI_Datatype *)allocate(parts);
    for (int part = 0; part < parts; part++) {
        int starts[AXES] = {0}, sizes[AXES] = {pencil->sizes[0], pencil->sizes[1], pencil->sizes[2]};
        starts[axis] = start_of(part, parts);
        sizes[axis] = start_of(part + 1, parts) - starts[axis];
        MPI_Type_create_subarray(AXES, pencil->sizes, sizes, starts, MPI_ORDER_C, point, &types[part]);
        MPI_Type_commit(&types[part]);
    }
    return types;
}

/* From a pencil that is whole along `axis` to one that is whole along the axis before. */
static void transpose(const char *name, const Pencil *from, const Pencil *to, int axis, MPI_Comm comm) {
    int parts;
    MPI_Comm_size(comm, &parts);
    int *ones = (int *)allocate(parts), *zeros = (int *)allocate(parts);
    for (int part = 0; part < parts; part++)
        ones[part] = 1;
    MPI_Datatype *sent = slices(from, axis, parts), *received = slices(to, axis - 1, parts);
    double began = 0;
    for (int call = -2; call < CALLS; call++) {
        if (call == 0)
            MPI_Barrier(MPI_COMM_WORLD), began = MPI_Wtime();
        MPI_Alltoallw(from->data, ones, zeros, sent, to->data, ones, zeros, received, comm);
    }
    double seconds = slowest(MPI_Wtime() - began) / CALLS;
    visit(to, 0);
    if (rank == 0)
        printf("%s us=%.1f\n", name, seconds * 1e6);
}

int main(int argc, char **argv) {
    begin(&argc, &argv);
    int row_ranks = argc > 1 ? atoi(argv[1]) : 4;
    edge = argc > 2 ? atoi(argv[2]) : 192;
    require(size % row_ranks == 0 && edge >= size, "the grid does not fit");
    MPI_Comm row, column;
    MPI_Comm_split(MPI_COMM_WORLD, rank / row_ranks, rank, &row);
    MPI_Comm_split(MPI_COMM_WORLD, rank % row_ranks, rank, &column);
    MPI_Type_contiguous(2, MPI_UINT64_T, &point);
    Pencil z = make_pencil(0, column, 1, row), y = make_pencil(0, column, 2, row), x = make_pencil(1, column, 2, row);
    visit(&z, 1);
    transpose("rows", &z, &y, 2, row);
    transpose("columns", &y, &x, 1, column);
    MPI_Finalize();
}
