/* With an argument, it is a serial tool that never starts MPI. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if (argc > 1)
        return sleep(100);
    MPI_Init(&argc, &argv);
    sleep(1);
    puts("finished");
    return MPI_Finalize();
}
