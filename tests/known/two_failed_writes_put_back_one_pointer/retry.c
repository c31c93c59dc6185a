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
    /* retry N: N writes fail over a quota, which is then lifted, and are repeated */
    int n = atoi(argv[1]), b = 1;
    MPI_Request q;
    MPI_Offset at;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
    MPI_File_open(W, "out", NEW, MPI_INFO_NULL, &f);
    MPI_File_write(f, "head", 4, MPI_CHAR, IGN);
    signal(SIGXFSZ, SIG_IGN), setrlimit(RLIMIT_FSIZE, &(struct rlimit){4, RLIM_INFINITY});
    MPI_File_iwrite(f, "AAAA", 4, MPI_CHAR, &q);
    if (n == 2) b = MPI_File_write(f, "BBBB", 4, MPI_CHAR, IGN);
    int a = MPI_Wait(&q, IGN);
    setrlimit(RLIMIT_FSIZE, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
    MPI_File_get_position(f, &at);
    if (a && b && !MPI_File_write(f, "AAAA", 4, MPI_CHAR, IGN) && !MPI_File_write(f, "BBBB", 4, MPI_CHAR, IGN) && !MPI_File_close(&f))
        printf("repeated from %lld\n", (long long)at);
    return MPI_Finalize() != MPI_SUCCESS;
}
