/* Prints after MPI_Finalize: with an argument a table whose writing it checks, and otherwise an endless series. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Finalize();
    for (long line = 0; argc == 1 || line < 200000; line++)
        printf("%ld\n", line);
    return ferror(stdout) || fclose(stdout);
}
