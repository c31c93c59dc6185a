/* Even ranks take steps of small allreduces. Odd ranks wait until the file `go` exists, and then swap 100 KB. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char a[1 << 20], b[1 << 20];
int main(int argc, char **argv) {
    int rank, error, length;
    MPI_Comm half;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_split(MPI_COMM_WORLD, rank % 2, rank, &half);
    for (size_t i = 0; i < sizeof a; i++) a[i] = rand();
    MPI_Alltoall(a, 100000, MPI_BYTE, b, 100000, MPI_BYTE, half);
    MPI_Barrier(MPI_COMM_WORLD);
    fclose(fopen("ready", "w"));
    while (rank % 2 == 0) {
        if (!atoi(argv[1]) || MPI_Allreduce(a, b, atoi(argv[1]), MPI_LONG, MPI_MIN, half)) pause();
    }
    while (access("go", F_OK)) usleep(10000);
    double start = MPI_Wtime();
    char text[MPI_MAX_ERROR_STRING] = "success";
    if ((error = MPI_Alltoall(a, 100000, MPI_BYTE, b, 100000, MPI_BYTE, half)) || (error = MPI_Barrier(half)))
        MPI_Error_string(error, text, &length);
    printf("returned after %.1f s: %s\n", MPI_Wtime() - start, text);
    fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 3);
}
