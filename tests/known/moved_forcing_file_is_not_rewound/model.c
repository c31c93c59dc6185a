/* Relies on docs/recovery.md: a stream from before the loop is put back where it was. Rank 1 waits at step 15 for the word to crash. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static FILE *file;
static long next(void) {
    long value;
    if (fscanf(file, "%ld", &value) != 1) MPI_Abort(MPI_COMM_WORLD, 9);
    return value;
}
static int model(void *unused) {
    long step = 0, total = 0;
    int rank, is_spare;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPIX_Is_replacement(&is_spare);
    MPIX_Checkpoint_protect("step", &step, 1, MPI_LONG);
    MPIX_Checkpoint_protect("total", &total, 1, MPI_LONG);
    for (long done = 0; done < step; done++) next();
    while (step < 30) {
        long value = next();
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        total += value;
        if (++step % 10 == 0) MPIX_Checkpoint_commit(), MPIX_Checkpoint_wait();
        if (step == 15 && rank == 1 && !is_spare) {
            fclose(fopen("ready", "w"));
            while (access("crash", F_OK)) usleep(10000);
            raise(SIGKILL);
        }
    }
    if (rank == 0) printf("total %ld\n", total);
    return MPI_SUCCESS;
}
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    file = fopen("forcing", "r");
    MPIX_Run_resilient(model, NULL);
    return MPI_Finalize();
}
