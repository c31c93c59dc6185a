/* Rank 0 reads the parameters from standard input, once and before the loop, and every pass broadcasts them. Rank VICTIM crashes once. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static int rank;
static double rate = 1;

static int model(void *unused) {
    int step = 0, is_spare;
    double level = 0, sum;
    MPIX_Is_replacement(&is_spare);
    MPI_Bcast(&rate, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_INT);
    MPIX_Checkpoint_protect("level", &level, 1, MPI_DOUBLE);
    while (step < 30) {
        MPI_Allreduce(&rate, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        level += sum;
        if (++step % 10 == 0)
            MPIX_Checkpoint_commit();
        if (step == 25 && rank == atoi(getenv("VICTIM")) && !is_spare)
            raise(SIGKILL);
    }
    if (rank == 0)
        printf("level %g\n", level);
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    char line[80];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    while (rank == 0 && fgets(line, sizeof line, stdin))
        sscanf(line, "rate = %lf", &rate);
    if (ferror(stdin))
        MPI_Abort(MPI_COMM_WORLD, 3);
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
