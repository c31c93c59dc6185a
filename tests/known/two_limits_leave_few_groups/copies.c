/* Eight communicators at once, each of which is used. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char **argv) {
    int rank, made = 0;
    MPI_Comm copy;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    while (made < 8 && MPI_Comm_dup(MPI_COMM_WORLD, &copy) == MPI_SUCCESS && MPI_Barrier(copy) == MPI_SUCCESS)
        made++;
    if (rank == 0)
        printf("%s: %d of 8 worked\n", made < 8 ? "BUG" : "held", made);
    MPI_Finalize();
}
