/* Reads each record of its forcing once, when first needed, and keeps it. That is right on survivors and spares alike. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
static FILE *file;
static int victim;
static long forcing(long step) {
    static long records[30], count;
    while (count <= step)
        if (fscanf(file, "%ld", &records[count++]) != 1) MPI_Abort(MPI_COMM_WORLD, 9);
    return records[step];
}
static int model(void *unused) {
    (void)unused;
    long step = 0, total = 0;
    int rank, is_spare;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("total", &total, 1, MPI_LONG);
    while (step < 30) {
        long value = forcing(step);
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        total += value;
        if (++step % 10 == 0) MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (step == 15 && rank == victim && !is_spare) raise(SIGKILL);
    }
    if (rank == 0) printf("total %ld\n", total);
    return MPI_SUCCESS;
}
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    victim = atoi(argv[1]), file = fopen("forcing", "r");
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
