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
    /* member COLUMN COUNT: one independent write of every second byte */
    int column = atoi(argv[1]), n = atoi(argv[2]);
    MPI_Datatype t;
    MPI_Type_create_resized(MPI_BYTE, 0, 2, &t), MPI_Type_commit(&t);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(W, "ensemble", NEW, MPI_INFO_NULL, &f);
    MPI_File_set_view(f, column, MPI_BYTE, t, "native", MPI_INFO_NULL);
    puts("writing");
    double start = MPI_Wtime();
    MPI_File_write(f, calloc(n, 1), n, MPI_BYTE, IGN);
    printf("wrote in %.1f s\n", MPI_Wtime() - start);
    MPI_File_close(&f);
    return MPI_Finalize() != MPI_SUCCESS;
}
