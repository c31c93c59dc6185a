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
    /* recover before|after: when the old file is closed, relative to the shrink */
    MPI_Comm left;
    MPI_File g;
    int class;
    MPI_Comm_set_errhandler(W, MPI_ERRORS_RETURN);
    MPI_File_open(W, "old", NEW, MPI_INFO_NULL, &f);
    MPI_Barrier(W);
    if (rank == size - 1) usleep(200000), raise(SIGKILL);
    MPI_Error_class(MPI_File_write_at_all(f, 4 * rank, &rank, 1, MPI_INT, IGN), &class);
    if (argv[1][0] == 'b') MPI_File_close(&f);
    MPIX_Comm_revoke(W), MPIX_Comm_shrink(W, &left);
    if (argv[1][0] == 'a') MPI_File_close(&f);
    if (!MPI_File_open(left, "new", NEW, MPI_INFO_NULL, &g) && !MPI_File_write_at_all(g, 4 * rank, &rank, 1, MPI_INT, IGN) && !MPI_File_close(&g))
        printf("saved %d\n", rank);
    return MPI_Finalize() != MPI_SUCCESS;
}
