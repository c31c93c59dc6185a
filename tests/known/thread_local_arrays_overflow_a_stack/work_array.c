/* Each thread has a work array of 2 MB, as OpenMP's threadprivate gives it. The ranks sum for a second, and shrink after an error. */
#include <mpi.h>
#include <stdio.h>

static _Thread_local volatile double work[250000];

int main(int argc, char **argv) {
    MPI_Comm comm = MPI_COMM_WORLD;
    int size;
    MPI_Init(&argc, &argv);
    MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    for (double began_s = MPI_Wtime(), longest_s = 0; longest_s < 1;) {
        work[0] = MPI_Wtime() - began_s;
        if (!MPI_Allreduce(&(double){work[0]}, &longest_s, 1, MPI_DOUBLE, MPI_MAX, comm)) continue;
        if (MPIX_Comm_shrink(comm, &comm)) break;
        longest_s = 0;
    }
    MPI_Comm_size(comm, &size);
    printf("%d ranks came to the end\n", size), fflush(stdout);
    return MPI_Finalize();
}
