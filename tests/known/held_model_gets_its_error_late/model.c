/* Steps until a call fails or takes long, and says how long that took. A later pass does nothing. */
#include <mpi.h>
#include <stdio.h>

static int model(void *unused) {
    int is_later_pass, error = MPI_SUCCESS;
    double seconds = 0;
    (void)unused;
    MPIX_Is_replacement(&is_later_pass);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    while (!is_later_pass && !error && seconds < 5) {
        double start = MPI_Wtime();
        error = MPI_Barrier(MPI_COMM_WORLD);
        seconds = MPI_Wtime() - start;
    }
    if (error)
        printf("the call took %.1f s to fail\n", seconds), fflush(stdout);
    return error;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
