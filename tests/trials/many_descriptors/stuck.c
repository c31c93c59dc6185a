/* Rank 0 waits in a barrier for rank 1, which sleeps. With an argument it is no job, and only holds that many descriptors. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank = 1;
    if (argc > 1) {
        for (int count = atoi(argv[1]); count > 0; count--)
            if (dup(0) < 0)
                return 2;
    } else {
        MPI_Init(NULL, NULL);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    }
    puts("ready");
    fflush(stdout);
    if (rank == 0)
        MPI_Barrier(MPI_COMM_WORLD);
    sleep(300);
}
