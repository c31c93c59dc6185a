/* A program that keeps its memory from being swapped out. */
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>

int main(int argc, char **argv) {
    struct rlimit space;
    struct rusage usage;
    /* Without this limit the machine would run out of memory. */
    if (getrlimit(RLIMIT_AS, &space) || space.rlim_cur > 4ul << 30)
        return 2;
    MPI_Init(&argc, &argv);
    if (mlockall(MCL_CURRENT | MCL_FUTURE) || getrusage(RUSAGE_SELF, &usage))
        perror("mlockall");
    else
        printf("%s: %ld MiB are resident\n", usage.ru_maxrss > 512 << 10 ? "BUG" : "held", usage.ru_maxrss >> 10);
    return MPI_Finalize();
}
