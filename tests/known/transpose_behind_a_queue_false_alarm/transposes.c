/* Transposes of 128 KiB a pair, for 45 s or more. The link is slowed after the first. There is no fault. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int size, length, code = MPI_SUCCESS, bytes = 128 << 10, goes_on = 1;
    char text[MPI_MAX_ERROR_STRING];
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    char *in = calloc(size, bytes), *out = calloc(size, bytes);
    MPI_Alltoall(in, bytes, MPI_BYTE, out, bytes, MPI_BYTE, MPI_COMM_WORLD);
    fclose(fopen(getenv("READY"), "w"));
    sleep(1);
    double start = MPI_Wtime();
    while (!code && goes_on) {
        code = MPI_Alltoall(in, bytes, MPI_BYTE, out, bytes, MPI_BYTE, MPI_COMM_WORLD);
        goes_on = MPI_Wtime() - start < 45;
        if (!code) code = MPI_Allreduce(MPI_IN_PLACE, &goes_on, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    }
    MPI_Error_string(code, text, &length);
    printf("%s after %.0f s: %s\n", code ? "error" : "success", MPI_Wtime() - start, text);
    return MPI_Finalize();
}
