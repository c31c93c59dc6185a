/* Reads its limit on open files before MPI_Init, and again once it has communicated. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    long before = sysconf(_SC_OPEN_MAX);
    MPI_Init(NULL, NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    long after = sysconf(_SC_OPEN_MAX);
    printf("%s: the limit was %ld, and is %ld\n", after < before ? "BUG" : "held", before, after);
    return MPI_Finalize();
}
