/* Keeps its memory from being swapped out, from "before" or "after" MPI_Init, and prints how many MiB are then resident. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>

int main(int argc, char **argv) {
    struct rusage usage;
    if (argc > 1 && !strcmp(argv[1], "before") && mlockall(MCL_CURRENT | MCL_FUTURE))
        return 1;
    MPI_Init(NULL, NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    if (mlockall(MCL_CURRENT | MCL_FUTURE) || getrusage(RUSAGE_SELF, &usage))
        return 1;
    printf("%ld\n", usage.ru_maxrss >> 10);
    return MPI_Finalize();
}
