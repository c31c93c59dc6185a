#include <mpi.h>
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <sys/resource.h>
#define W MPI_COMM_WORLD
#define NEW (MPI_MODE_CREATE | MPI_MODE_RDWR)
#define IGN MPI_STATUS_IGNORE
int main(int argc, char **argv) {
    int rank, size;
    MPI_File f;
    MPI_Init(&argc, &argv), MPI_Comm_rank(W, &rank), MPI_Comm_size(W, &size);
    setbuf(stdout, NULL);
    /* records write|read FILE struct|bytes */
    struct { long id; double height; } r[8] = {{0}};
    MPI_Datatype t;
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){MPI_LONG, MPI_DOUBLE}, &t), MPI_Type_commit(&t);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(W, argv[2], NEW, MPI_INFO_NULL, &f);
    MPI_Datatype view = argv[3][0] == 's' ? t : MPI_BYTE;
    MPI_File_set_view(f, 0, view, view, "external32", MPI_INFO_NULL);
    if (argv[1][0] == 'w') {
        for (int i = 0; i < 8; i++) r[i].id = i + 1, r[i].height = i + 1.5;
        MPI_File_write(f, r, 8, t, IGN);
    } else {
        MPI_File_read(f, r, 3, t, IGN);
        printf("read %ld:%g %ld:%g %ld:%g\n", r[0].id, r[0].height, r[1].id, r[1].height, r[2].id, r[2].height);
    }
    MPI_File_close(&f);
    return MPI_Finalize() != MPI_SUCCESS;
}
