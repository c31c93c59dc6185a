/* Says how many places OpenMP has, from inside the resilient loop. */
#include <mpi.h>
#include <omp.h>
#include <stdio.h>

static int model(void *unused) {
    (void)unused;
    printf("places %d\n", omp_get_num_places());
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
