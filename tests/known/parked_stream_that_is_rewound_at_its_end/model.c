/* Reads each inflow once, when first needed, and keeps it. The inflows repeat, so it rewinds the file at its end. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
static FILE *file;
static int crashes;
static long inflow(long step) {
    static long records[40], count;
    while (count <= step)
        if (fscanf(file, "%ld", &records[count]) == 1) count++;
        else rewind(file);
    return records[step];
}
static int model(void *unused) {
    long step = 0, total = 0;
    int rank, is_spare;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("total", &total, 1, MPI_LONG);
    while (step < 40) {
        long value = inflow(step);
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        total += value;
        if (++step % 10 == 0) MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (crashes && step == 15 && rank == 1 && !is_spare) raise(SIGKILL);
    }
    if (rank == 0) printf("total %ld\n", total);
    return MPI_SUCCESS;
}
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    crashes = argv[1][0] == '1', file = fopen("forcing", "r");
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
