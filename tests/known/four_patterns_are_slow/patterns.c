/* usage: patterns NAME    Times a pattern beside its control on two ranks, and says so if it is slower than allowed. */
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
static int rank;

static void broadcasts(bool is_control) {
    for (int i = 0, value = 0; i < 500; i++)
        if (!is_control)
            MPI_Bcast(&value, 1, MPI_INT, 0, WORLD);
        else if (rank == 0)
            MPI_Send(&value, 1, MPI_INT, 1, 0, WORLD);
        else
            MPI_Recv(&value, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
}

static void holes(bool is_control) {
    enum { WIDTH = 4, ROWS = 65536 };
    static double cells[WIDTH * ROWS];
    MPI_Datatype pencil;
    MPI_File file;
    MPI_Type_vector(ROWS, WIDTH, 2 * WIDTH, MPI_DOUBLE, &pencil), MPI_Type_commit(&pencil);
    MPI_File_open(WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, rank * WIDTH * sizeof *cells, MPI_DOUBLE, pencil, "native", MPI_INFO_NULL);
    for (int i = 0; i < 10; i++)
        (is_control ? MPI_File_write_at_all : MPI_File_write_at)(file, 0, cells, WIDTH * ROWS, MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_close(&file), MPI_Type_free(&pencil);
}

static void one_rank(bool is_control) {
    for (int i = 0, size; i < 1000000; i++)
        is_control ? MPI_Comm_size(MPI_COMM_SELF, &size) : MPI_Barrier(MPI_COMM_SELF);
}

static void gatherv(bool is_control) {
    double mine[10] = {0}, all[20];
    for (int i = 0; i < 5000; i++)
        is_control ? MPI_Gather(mine, 10, MPI_DOUBLE, all, 10, MPI_DOUBLE, 0, WORLD)
                   : MPI_Gatherv(mine, 10, MPI_DOUBLE, all, (int[]){10, 10}, (int[]){0, 10}, MPI_DOUBLE, 0, WORLD);
}

static double best_seconds(void (*pattern)(bool), bool is_control) {
    double best = 1e30;
    for (int try = 0; try < 5; try++) {
        MPI_Barrier(WORLD);
        double start = MPI_Wtime();
        pattern(is_control);
        MPI_Barrier(WORLD);
        double seconds = MPI_Wtime() - start;
        best = seconds < best ? seconds : best;
    }
    return best;
}

int main(int argc, char **argv) {
    const struct {
        const char *name;
        void (*pattern)(bool);
        int allowed;
    } cases[] = {{"broadcasts", broadcasts, 4}, {"holes", holes, 6}, {"one_rank", one_rank, 10}, {"gatherv", gatherv, 3}};
    MPI_Init(&argc, &argv), MPI_Comm_rank(WORLD, &rank);
    bool is_control = getenv("CONTROL") && !strcmp(getenv("CONTROL"), "1");
    for (size_t i = 0; i < sizeof cases / sizeof *cases; i++) {
        if (strcmp(argv[1], cases[i].name))
            continue;
        double ratio = best_seconds(cases[i].pattern, is_control) / best_seconds(cases[i].pattern, true);
        if (rank == 0 && ratio > cases[i].allowed)
            printf("%s: %.1f times the control\n", argv[1], ratio);
    }
    return MPI_Finalize();
}
