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
    /* size 0|1: whether the last rank crashes, outside any call on the file */
    MPI_Comm left;
    MPI_Offset bytes = -1;
    MPI_Comm_set_errhandler(W, MPI_ERRORS_RETURN), MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    MPI_File_open(W, "log", NEW, MPI_INFO_NULL, &f), MPI_File_set_atomicity(f, 1);
    MPI_File_write_at(f, 4 * rank, &rank, 1, MPI_INT, IGN), MPI_File_sync(f);
    if (rank == size - 1 && atoi(argv[1])) usleep(200000), raise(SIGKILL);
    MPI_Barrier(W);
    int code = MPI_File_get_size(f, &bytes);
    printf("size %lld code %d\n", (long long)bytes, code);
    MPI_File_close(&f), MPIX_Comm_shrink(W, &left);
    return MPI_Finalize() != MPI_SUCCESS;
}
